#!/usr/bin/env python3
# Trigger: spine-1's JSON writer is unheard from second 100 to 103, and line 2 denies the rack there at 101. The next incarnation states no gap,
#   sends progress lines while it restates, and reaches its filters, and says `restated`, at 109.
# Expected (P23, P21, P135): `why` over 104..107 is incomplete (spine-1, gap), as it is once `restated` has come.
# Got: until then, a complete `no_fault` during the outage.
# With --control the old incarnation's last lines are not late.
from timelines_lib import *

with Cluster("a") as cluster:
    fabric = Declared()
    fabric.heard(cluster, 100)
    fabric.change(101, 2, deny(), ["spine-1"])
    cluster.record([line for line in fabric.take() if CONTROL or line["device"] != "spine-1"])
    fabric.come_back("spine-1", 103)
    *first, entry, restated = fabric.take()
    cluster.record(first)
    fabric.heard(cluster, 108)
    during = fabric.why(cluster, 104, 107)
    cluster.record([line | {"time": iso(fabric.at(109))} for line in (entry, restated)])
    fabric.save(cluster)
    later, outage = fabric.why(cluster, 104, 107), fabric.why(cluster, 110, 120)
print(
    "while it restates:",
    brief(during),
    "\nthe same window afterwards:",
    brief(later),
    "\n110..120:",
    brief(outage),
)
if "net.conf:2" not in brief(outage):
    give_up("the outage is not found")
sys.exit(1 if during["verdict"] == "no_fault" else 0)
