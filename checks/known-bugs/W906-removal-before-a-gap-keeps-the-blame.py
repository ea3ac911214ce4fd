#!/usr/bin/env python3
# Trigger: line 1's removal takes spine-1's route at second 20. The spine is unheard from 40 to 100, and restarts. Meanwhile line 2 brought the
#   route back at 50, and its removal took it again at 60.
# Expected (P21, P23, P133, P20): `why` and `explain` of the key at 150 give line 2's removal, or are incomplete (spine-1, gap).
# Got: both are complete with line 1's removal, whose outage had ended. After the spool both are complete with line 2's.
# With --control the spool is not late.
from timelines_lib import *

ROUTE = (
    "route",
    {"table": "main", "dst": "10.0.2.0/24", "name": "down"},
    {"action": "next", "via": "leaf-2"},
)


def edit(second, line, op):
    cause = fabric.line(second, line, "insert" if op == "derive" else "delete")
    fabric.add("spine-1", fabric.at(second), op, *ROUTE, rule="place", causes=[cause])


def answers():
    why = fabric.why(cluster, 150, 200)
    key = cluster.get(
        "a",
        "explain",
        device="spine-1",
        relation="route",
        key=json.dumps(ROUTE[1]),
        at=iso(fabric.at(150)),
    )
    return [
        (why["complete"], [cause.get("line") for cause in why["causes"]]),
        (key["complete"], key["roots"]),
    ]


with Cluster("a") as cluster:
    fabric = Fabric()
    edit(0, 1, "derive")
    edit(20, 1, "underive")
    fabric.heard(cluster, 40)
    edit(50, 2, "derive")
    edit(60, 2, "underive")
    spool = fabric.crash(cluster, "spine-1", back=100)
    before = answers()
    cluster.record(spool)
    after = answers()
print(
    "(complete, lines) of why and (complete, roots) of explain\nbefore the spool:",
    before,
    "\nafter it:",
    after,
)
if after[0] != (True, [2]):
    give_up("the whole history is not answered as expected")
sys.exit(
    1 if any(first[0] and first != last for first, last in zip(before, after, strict=False)) else 0
)
