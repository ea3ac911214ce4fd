#!/usr/bin/env python3
# Trigger: one host has always been denied. leaf-2 is unheard from second 90 to 210 and restarts; from 100 to 200 line 2 blackholed the rack there.
# Expected (P23, P124, P20): `why` over 50..1000 is incomplete (leaf-2, gap) until the spool has come, and then names line 2.
# Got: a complete `never_worked` that names line 1; after the spool, a complete `cause` that names line 2.
# With --control the spool is not late.
from timelines_lib import *

with Cluster("a") as cluster:
    fabric = Fabric()
    fabric.change(0, 1, deny(dst="10.0.2.66/32"), ["leaf-1"])
    fabric.heard(cluster, 90)
    fabric.change(100, 2, discard(), ["leaf-2"])
    fabric.change(200, 2, discard(), ["leaf-2"], remove=True)
    spool = fabric.crash(cluster, "leaf-2", back=210)
    before = fabric.why(cluster, 50, 1000)
    cluster.record(spool)
    after = fabric.why(cluster, 50, 1000)
print("before the spool:", fabric.tell(before), "\nafter it:", fabric.tell(after))
if brief(after) != "complete cause ['net.conf:2']":
    give_up("the whole history is not answered as expected")
sys.exit(1 if before["complete"] and brief(before) != brief(after) else 0)
