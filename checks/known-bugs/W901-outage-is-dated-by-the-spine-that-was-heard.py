#!/usr/bin/env python3
# Trigger: spine-1 is unheard from second 10 to 100 and restarts. At 20 line 1 denies the rack there; at 60 line 2 discards it on spine-2.
# Expected (P123, P120, P23, P20): `began` is null or 20, and the trigger is line 1 or the answer incomplete.
# Got: a complete answer with `began` 60 and the trigger line 2; after the spool, `began` 20 and line 1.
# With --control the spool is not late.
from timelines_lib import *

with Cluster("a") as cluster:
    fabric = Declared()
    fabric.heard(cluster, 10)
    fabric.change(20, 1, deny(), ["spine-1"])
    fabric.change(60, 2, discard(), ["spine-2"])
    spool = fabric.crash(cluster, "spine-1", back=100)
    before = fabric.why(cluster, 150, 200)
    cluster.record(spool)
    after = fabric.why(cluster, 150, 200)
print("before the spool:", fabric.tell(before), "\nafter it:", fabric.tell(after))


def start(answer):
    return (fabric.second(answer["loss"]["began"]), (answer["trigger"] or {}).get("line"))


if not after["complete"] or start(after) != (20, 1):
    give_up("the whole history is not answered as expected")
sys.exit(1 if before["complete"] and start(before) not in ((20, 1), (None, 1)) else 0)
