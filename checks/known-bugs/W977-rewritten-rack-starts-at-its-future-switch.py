#!/usr/bin/env python3
# Trigger: rack 1 is removed from the inventory at second 5 and written back at 7. At 25 it moves to tor-5, which was fenced off until 20.
# Expected (P21): no_fault, as in 1c5b57d, since every packet arrives. Got: the fence is blamed for an outage from 5 to 7.
# With --control the rack is not removed. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.leaf("tor-5")
fabric.set(7, fabric.acl("tor-5", "0.0.0.0/0"))
fabric.run(5, FLOW)
if not CONTROL:
    fabric.drop("inventory", "rack", {"rack": 1, "prefix": "10.0.1.0/24"})
fabric.run(2, FLOW)
fabric.put("inventory", "rack", {"rack": 1, "prefix": "10.0.1.0/24"}, {"switch": "tor-1"})
fabric.run(13, FLOW)
fabric.set(7)
fabric.run(5, FLOW)
fabric.rack(1, "10.0.1.0/24", "tor-5")
for spine in fabric.spines:
    fabric.drop(spine, "member", {"group": "10.0.1.0/24", "next": "tor-1"})
fabric.drop("tor-1", "attached", {"prefix": "10.0.1.0/24"})
fabric.drop(*fabric.route("tor-1", "10.0.1.0/24", "local")[:3])
fabric.run(15, FLOW)
why = fabric.record().get("why", src=1, dst=2, **fabric.window(2, 38))
span = why.get("loss") and [fabric.second(why["loss"].get(end)) for end in ("began", "ended")]
finish(why["verdict"] == "no_fault", f"every packet arrived; why is {brief(why)}, outage {span}")
