#!/usr/bin/env python3
# Trigger: two of three nodes are upgraded from 0.1.0, and the third, still on 0.1.0, is down for a while. Needs $FABRICWISE_285E041.
# Expected: "Sweeps of old changes wait until every node runs this release" (CHANGELOG.md; P157).
# Got: the two sweep, since only nodes that are up are asked for their release. The old node copies the stubs when it returns.
# --control: the old node stays up.
from operator_lib import *


def main():
    cluster = Cluster(
        "prod",
        root=release("285e041"),
        settings="changes.age = 8s\ncounts.age = 8s\npackets.age = 8s\n",
    )
    for name in "abc":
        cluster.start(name)
    cluster.ready()
    for name in "ab":
        cluster.stop(name, signal.SIGTERM)
        cluster.start(name, ROOT)
        cluster.ready([name], probe="/serving")
        time.sleep(3)
    if not CONTROL:
        cluster.stop("c", signal.SIGTERM)
    start, line = time.time() - 100, {"device": "tor-1", "incarnation": 1}
    cluster.record(
        [
            dict(
                line,
                seq=seq,
                time=iso(start + seq / 100),
                op="insert",
                relation="r",
                key={"k": seq % 3},
                value={"n": seq},
            )
            for seq in range(1, 601)
        ]
        + [dict(line, op="progress", time=iso())]
    )
    swept = bool(
        wait_for(lambda: time.sleep(1) or cluster.export("a", "tor-1")[1] == "expired", 45)
    )
    return swept, "%s while a member still ran 0.1.0" % ("a sweep ran" if swept else "no sweep ran")


run(main)
