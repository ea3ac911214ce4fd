#!/usr/bin/env python3
# Trigger: line 1 blackholes the rack at second 100. Line 2 denies it at 150, and line 1 is taken out at 170. A spine restarts at 201.
#   Then retention sweeps all before second 300.
# Expected (P120, P34, P20; storage.md: `expired` "if the causes or the trigger depend on when the loss began"): line 1 stays the trigger, or the
#   answer is incomplete.
# Got: complete before and after, and the trigger has become line 2, which began nothing.
# With --control nothing expires.
from timelines_lib import *

with Cluster("a", {} if CONTROL else floor_at(300)) as cluster:
    fabric = Declared()
    fabric.change(100, 1, discard(), ["leaf-1"])
    fabric.change(150, 2, deny(), ["leaf-1"])
    fabric.change(170, 1, discard(), ["leaf-1"], remove=True)
    fabric.mark(fabric.at(200), ["spine-1"])
    fabric.come_back("spine-1", 201)
    fabric.save(cluster)
    before = cluster.get("a", "why", src=1, dst=2)
    await_sweep(cluster, fabric)
    fabric.save(cluster)
    after = cluster.get("a", "why", src=1, dst=2)
print("before the sweep:", fabric.tell(before), "\nafter it:", fabric.tell(after))
if not before["complete"] or before["trigger"]["line"] != 1:
    give_up("the whole history is not answered as expected")
sys.exit(1 if after["complete"] and after["trigger"] != before["trigger"] else 0)
