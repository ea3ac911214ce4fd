#!/usr/bin/env python3
# Trigger: the inventory's writer restarts once, at second 4. At 10 a line denies a free prefix, and at 30 a new rack gets that prefix.
# Expected (P132, P123): the outage began at 30, when the rack came, wherever the window begins.
# Got: from a window that begins after 30, a complete answer whose outage began at second 0: before the rack, and before its own cause.
# With --control the inventory does not restart. Needs answers_lib.py beside it.
from answers_lib import *

fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.leaf("tor-3")
fabric.wait(3)
if not CONTROL:
    fabric.step("stop", "inventory")
fabric.wait(1)
if not CONTROL:
    fabric.restate("inventory")
fabric.wait(6)
fabric.set(7, fabric.acl("tor-1", "10.0.3.0/24"))
fabric.wait(20)
fabric.rack(3, "10.0.3.0/24", "tor-3", line=3)
fabric.wait(30)
cluster = fabric.record()

said = {}
for since in 15, 40:
    answer = cluster.get("why", src=1, dst=3, **fabric.window(since, 58))
    said[since] = brief(answer), fabric.second(answer["loss"]["began"])
finish(
    all(began == 30 for _, began in said.values()),
    f"rack 3 came at second 30; (answer, began) by the window's start: {said}",
)
