#!/usr/bin/env python3
# Trigger: an app's key changes 4,000 times in 8 s, and each version gives a switch one new entry, which cites it by key.
#   Another device has 300 plain old changes. All fall due. There is no fault.
# Expected (P69): the sweep takes the other device's changes within seconds, as 1c5b57d does.
# Got: the mark reads all versions within 9 s for each citation, so its work is the product of the two.
# --control: the same records, 10 s apart. --old: runs $FABRICWISE_1C5B57D.
from operator_lib import *

COUNT = 4000


def main():
    cluster = Cluster(
        "prod",
        "a",
        root=release("1c5b57d") if "--old" in sys.argv else ROOT,
        settings="changes.age = 8s\ncounts.age = 8s\npackets.age = 8s\n",
    ).up()
    start, step, lines = time.time() - 50000, 10 if CONTROL else 0.002, []

    def add(device, seq, at, **fields):
        lines.append(dict(device=device, incarnation=1, seq=seq, time=iso(start + at), **fields))

    for n in range(1, COUNT + 1):
        add(
            "app",
            n,
            n * step,
            op="insert",
            relation="topology",
            key={"k": 1},
            value={"generation": n},
        )
        add(
            "tor",
            n,
            n * step + 0.001,
            op="derive",
            relation="entry",
            key={"k": n},
            value={"generation": n},
            rule="r",
            causes=[{"device": "app", "relation": "topology", "key": {"k": 1}}],
        )
    for n in range(1, 301):
        add("app", COUNT + n, 45000 + n, op="insert", relation="r", key={}, value={"n": n})
        add("other", n, n, op="insert", relation="r", key={}, value={"n": n})
    cluster.record(
        lines
        + [
            dict(device=device, incarnation=1, op="progress", time=iso())
            for device in ("app", "tor", "other")
        ]
    )

    def cpu():
        with open("/proc/%d/stat" % cluster.running["a"].pid) as file:
            return sum(map(int, file.read().split()[13:15])) / 100

    began, before = time.time(), cpu()
    swept = wait_for(lambda: time.sleep(2) or cluster.export("a", "other")[1] == "expired", 120)
    print(
        *[
            line[:220]
            for line in cluster.log("a").splitlines()
            if any(word in line for word in ("postponed", "Swept", "Memory"))
        ][:5],
        sep="\n",
    )
    errors = cluster.log("a").count("OutOfMemoryError")
    return not swept or errors, "%s after %d s, and %d s of CPU; %d OutOfMemoryErrors" % (
        "swept" if swept else "not swept",
        time.time() - began,
        cpu() - before,
        errors,
    )


run(main)
