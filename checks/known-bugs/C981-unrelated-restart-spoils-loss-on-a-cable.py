#!/usr/bin/env python3
# Trigger: the cable to spine-0 loses all its packets for 23 s. Meanwhile the agent of tor-3, which is on no path of the pair, restarts in 2 s.
# Expected (P28): a complete unexplained, as in 1c5b57d. Got: an incomplete unknown that lacks tor-3.
# With --control there is no restart. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.rack(3, "10.0.3.0/24", "tor-3")
fabric.run(15, FLOW)
fabric.silent.add("spine-0")
fabric.run(5, FLOW)
if not CONTROL:
    fabric.step("stop", "tor-3")
fabric.run(2, FLOW)
if not CONTROL:
    fabric.restate("tor-3")
fabric.run(20, FLOW)
for step in fabric.plan:
    if step[:2] == ["transit", "spine-0"]:
        step[4] = step[5]  # the lost packets never reach the spine
why = fabric.record().get("why", src=1, dst=2, **fabric.window(10, 38))
finish(why["verdict"] == "unexplained", f"why is {brief(why)}")
