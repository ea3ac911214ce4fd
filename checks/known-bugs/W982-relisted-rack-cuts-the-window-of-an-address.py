#!/usr/bin/env python3
# Trigger: the outside is a rack. Rack 2 is denied from second 5 to 15, and is missing from the inventory from 20 to 25.
# Expected (P21): `why 1 10.0.2.9` names the deny, as `why 1 2` does and as in 1c5b57d. Got: a complete no_fault, its window cut to begin at 25.
# With --control the rack stays listed. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.rack(9, "0.0.0.0/0", "border")
fabric.run(5, FLOW)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24"))
fabric.run(10, FLOW)
fabric.set(7)
fabric.run(5, FLOW)
if not CONTROL:
    fabric.drop("inventory", "rack", {"rack": 2, "prefix": "10.0.2.0/24"})
fabric.run(5, FLOW)
fabric.put("inventory", "rack", {"rack": 2, "prefix": "10.0.2.0/24"}, {"switch": "tor-2"})
fabric.run(15, FLOW)
why = fabric.record().get("why", src=1, dst="10.0.2.9", **fabric.window(2, 38))
finish(
    causes(why) == ["net.conf:7"],
    f"why is {brief(why)} from second {fabric.second(why['window']['since'])}",
)
