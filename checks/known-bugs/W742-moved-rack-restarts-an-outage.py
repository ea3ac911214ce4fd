#!/usr/bin/env python3
# Trigger: at second 10 a line denies rack 2 on rack 1's switch. At second 20 rack 2 moves to another switch, which does not help.
# Expected (P123, P120): `began` is second 10 and the trigger is the line, wherever the window begins.
# Got: from a window that begins after the move, a complete answer with `began` at the move and a null `trigger`, which means "never arrived".
# With --control the rack stays. Needs answers_lib.py beside it.
from answers_lib import *

FLOW, PREFIX = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), "10.0.2.0/24"
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, PREFIX, "tor-2")
fabric.leaf("tor-spare")
fabric.run(10, FLOW)
fabric.set(7, fabric.acl("tor-1", PREFIX))
fabric.run(10, FLOW)
if not CONTROL:
    fabric.rack(2, PREFIX, "tor-spare")
    fabric.drop("tor-2", "attached", {"prefix": PREFIX})
    for spine in fabric.spines:
        fabric.drop(spine, "member", {"group": PREFIX, "next": "tor-2"})
fabric.run(30, FLOW)
cluster = fabric.record()

said = {}
for since in 2, 15, 35:
    answer = cluster.get("why", src=1, dst=2, **fabric.window(since, 48))
    said[since] = (
        answer["complete"],
        fabric.second(answer["loss"]["began"]),
        named(answer["trigger"]),
    )
finish(
    all(each == (True, 10, "net.conf:7") for each in said.values()),
    f"the outage began at 10 by net.conf:7; (complete, began, trigger) by the window's start: {said}",
)
