#!/usr/bin/env python3
# Trigger: the outside is a rack, 0.0.0.0/0. 66 subnets are added to the inventory in the window, and then the border denies everything.
# Expected (P21, P28): why names the deny, as in 1c5b57d. Got: an incomplete unknown, too_large.
# With --control 6 are added. Needs answers_lib.py beside it.
from answers_lib import *

OUT = Flow("10.0.1.5", "198.51.100.8", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(999, "0.0.0.0/0", "border")
fabric.run(10, OUT)
for rack in range(2, 8 if CONTROL else 68):
    fabric.rack(rack, f"10.0.{rack}.0/24", "tor-2")
fabric.run(10, OUT)
fabric.set(7, fabric.acl("border", "0.0.0.0/0"))
fabric.run(20, OUT)
status, why = fabric.record().call("why", src=1, dst=999, **fabric.window(2, 38))
finish(
    status == 200 and why["complete"] and causes(why) == ["net.conf:7"],
    f"why is {brief(why) if status == 200 else (status, why)}",
)
