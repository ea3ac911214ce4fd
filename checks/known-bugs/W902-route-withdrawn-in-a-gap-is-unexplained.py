#!/usr/bin/env python3
# Trigger: line 2 withdraws the rack's route from both spines, at seconds 21 and 22. spine-1 is unheard from 10 to 100, and restarts without it.
#   The routes were base tuples of the inventory. With --derived they came from line 1.
# Expected (P21, P23, P123; causes.md, Restarts): line 2, or an incomplete answer (spine-1, gap); and no growth at the restart.
# Got: a complete `unexplained`, which "grew" at second 100 and lists an outage that "began" then. After the spool: line 2, and neither.
# With --control the spool is not late.
from timelines_lib import *

ROUTE = (
    "route",
    {"table": "main", "dst": "10.0.2.0/24", "name": "down"},
    {"action": "next", "via": "leaf-2"},
)
with Cluster("a") as cluster:
    fabric = Fabric()
    if "--derived" in sys.argv:
        first = fabric.line(0, 1)
        for spine in SPINES:
            fabric.add(spine, fabric.at(0), "derive", *ROUTE, rule="place", causes=[first])
    fabric.heard(cluster, 10)
    line = fabric.line(20, 2)
    for second, spine in (21, "spine-2"), (22, "spine-1"):
        fabric.add(spine, fabric.at(second), "underive", *ROUTE, rule="place", causes=[line])
    spool = fabric.crash(cluster, "spine-1", back=100)
    before = fabric.why(cluster, 150, 200)
    cluster.record(spool)
    after = fabric.why(cluster, 150, 200)
print("before the spool:", fabric.tell(before), "\nafter it:", fabric.tell(after))
if brief(after) != "complete cause ['net.conf:2']":
    give_up("the whole history is not answered as expected")
sys.exit(
    1 if before["complete"] and (brief(before) != brief(after) or before["loss"].get("grew")) else 0
)
