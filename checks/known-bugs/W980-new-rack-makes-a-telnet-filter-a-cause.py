#!/usr/bin/env python3
# Trigger: the border denies telnet to the outside, 0.0.0.0/0, which nobody uses. Two seconds later a new rack is listed.
# Expected (P21): no_fault, as in 1c5b57d. Got: a complete cause that blames the filter for an outage of those two seconds.
# With --control no rack is added. Needs answers_lib.py beside it.
from answers_lib import *

OUT = Flow("10.0.1.5", "198.51.100.8", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(999, "0.0.0.0/0", "border")
fabric.run(10, OUT)
fabric.set(7, fabric.acl("border", "0.0.0.0/0", port=23))
fabric.run(2, OUT)
if not CONTROL:
    fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(90, OUT)
why = fabric.record().get("why", src=1, dst=999, **fabric.window(2, 98))
finish(why["verdict"] == "no_fault", f"every packet arrived; why is {brief(why)}")
