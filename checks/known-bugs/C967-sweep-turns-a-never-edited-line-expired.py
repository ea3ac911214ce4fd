#!/usr/bin/env python3
# Trigger: a line is written once, and never edited. A switch derives an entry from it, citing it by key, and amends the entry 50 ms
#   later with the same citation. A sweep then takes old versions of another key of the line's device.
# Expected (P35, P20): `explain` of the live entry stays complete: the line, the entry and all their versions are still there.
# Got: it is incomplete for good, with `expired` for the line's device. 1c5b57d keeps it complete.
# --control: the entry is written once. --old: runs $FABRICWISE_1C5B57D.
from operator_lib import *


def main():
    cluster = Cluster(
        "prod",
        "a",
        root=release("1c5b57d") if "--old" in sys.argv else ROOT,
        settings="changes.age = 15s\ncounts.age = 8s\npackets.age = 8s\n",
    ).up()
    start, lines, writes = time.time() - 4000, [], 1 if CONTROL else 2

    def add(device, seq, at, **fields):
        lines.append(dict(device=device, incarnation=1, seq=seq, time=iso(start + at), **fields))

    add("app", 1, 0, op="insert", relation="other", key={}, value={"n": 0})
    add("app", 2, 100, op="insert", relation="line", key={"k": 1}, value={"via": "p0"})
    for seq in range(3, 40):
        add("app", seq, 1000 + seq, op="insert", relation="other", key={}, value={"n": seq})
    for n in range(writes):
        add(
            "tor",
            n + 1,
            100.02 + n * 0.05,
            op="derive",
            relation="entry",
            key={"k": 1},
            value={"via": "p0", "weight": n},
            rule="r",
            causes=[{"device": "app", "relation": "line", "key": {"k": 1}}],
        )
    cluster.record(
        lines
        + [
            dict(device=device, incarnation=1, op="progress", time=iso())
            for device in ("app", "tor")
        ]
    )

    def explain():
        return wait_for(
            lambda: (
                (got := cluster.call("a", "/v1/explain", id="tor/1/%d" % writes))[0] == 200
                and got[1]
            ),
            60,
            "explain",
        )

    if not explain()["complete"]:
        raise SetupFailed("incomplete before the sweep")
    wait_for(lambda: time.sleep(1) or cluster.export("a", "app")[1] == "expired", 120, "the sweep")
    time.sleep(5)
    after = explain()
    return not after["complete"], "after the sweep: vertices %s, missing %s" % (
        [each["id"] for each in after["vertices"]],
        after["missing"],
    )


run(main)
