#!/usr/bin/env python3
# Trigger: a line denies 10.0.2.0/24 from second 10 to 20, and 4,000 packets to 10.0.2.9 are dropped. At 30 the subnet is given to another rack.
# Expected (P21, P72, P140): `why 1 10.0.2.9` over seconds 2 to 48 names the line, or says that it did not look at the time before the move.
# Got: a complete `no_fault` whose `window` still begins at second 2, and a complete `packets` with no packet from before the move.
# With --control the subnet stays. Needs answers_lib.py beside it.
from answers_lib import *

FLOW, PREFIX = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), "10.0.2.0/24"
fabric = Fabric()
for rack in 1, 2, 3:
    fabric.rack(rack, f"10.0.{rack}.0/24", f"tor-{rack}")
fabric.run(10, FLOW)
fabric.set(7, fabric.acl("tor-1", PREFIX))
fabric.run(10, FLOW)
fabric.set(7)
fabric.run(10, FLOW)
if not CONTROL:
    fabric.drop("inventory", "rack", {"rack": 2, "prefix": PREFIX})
    del fabric.racks[2, PREFIX]
    fabric.rack(3, PREFIX, "tor-3")
    fabric.drop("tor-2", "attached", {"prefix": PREFIX})
    for spine in fabric.spines:
        fabric.drop(spine, "member", {"group": PREFIX, "next": "tor-2"})
fabric.run(20, FLOW)
cluster, window = fabric.record(), fabric.window(2, 48)

why = cluster.get("why", src=1, dst=FLOW.dst, **window)
packets = cluster.get("packets", src=1, dst=FLOW.dst, limit=100000, **window)
since, denied = (
    fabric.second(why["window"]["since"]),
    sum(packet["outcome"] == "acl_deny" for packet in packets["packets"]),
)
finish(
    causes(why) == ["net.conf:7"] or not why["complete"] or since >= 30,
    f"why, from second {since}, is {brief(why)}; packets (complete {packets['complete']}) has {denied} of 4000 denied",
)
