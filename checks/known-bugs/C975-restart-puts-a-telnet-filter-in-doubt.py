#!/usr/bin/env python3
# Trigger: a switch has a standing deny of telnet that never drops a packet. Its agent restarts, with a gap of 2 s. The window is 3 minutes later.
# Expected (P28): a complete no_fault and a complete empty losses, as in 1c5b57d. Got: an incomplete never_worked, and an incomplete losses.
# With --control there is no restart. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.set(7, fabric.acl("tor-1", "10.0.2.0/24", port=23))
fabric.run(100, FLOW)
if not CONTROL:
    fabric.step("stop", "tor-1")
fabric.run(2)
if not CONTROL:
    fabric.restate("tor-1")
fabric.run(200, FLOW)
cluster, window = fabric.record(), fabric.window(280, 298)
why, losses = cluster.get("why", src=1, dst=2, **window), cluster.get("losses", **window)
finish(
    why["verdict"] == "no_fault" and losses["complete"],
    f"every packet arrived; why is {brief(why)}; losses lacks {losses['missing']}",
)
