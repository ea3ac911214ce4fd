#!/usr/bin/env python3
# Trigger: tor-1 denies rack 1 from second 5. At 15 the rack moves to tor-5. At 20 its prefix is recorded again as 10.0.1.1/24.
# Expected (P21): why names the deny, as in 1c5b57d. Got: the rack is taken to have always hung off tor-5, and the outage is gone.
# With --control the prefix keeps its spelling. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.leaf("tor-5")
fabric.run(5, FLOW)
fabric.set(7, fabric.acl("tor-1", "10.0.2.0/24"))
fabric.run(10, FLOW)
fabric.rack(1, "10.0.1.0/24", "tor-5")
fabric.run(5, FLOW)
fabric.drop("inventory", "rack", {"rack": 1, "prefix": "10.0.1.0/24"})
fabric.put(
    "inventory",
    "rack",
    {"rack": 1, "prefix": "10.0.1.0/24" if CONTROL else "10.0.1.1/24"},
    {"switch": "tor-5"},
)
fabric.run(20, FLOW)
cluster, window = fabric.record(), fabric.window(2, 38)
why, losses = cluster.get("why", src=1, dst=2, **window), cluster.get("losses", **window)
finish(
    causes(why) == ["net.conf:7"],
    f"4000 packets were denied; why is {brief(why)}; losses (complete {losses['complete']}) has {[p['lost'] for p in losses['pairs']]}",
)
