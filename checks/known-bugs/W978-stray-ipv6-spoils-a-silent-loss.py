#!/usr/bin/env python3
# Trigger: dual-stack racks whose IPv6 was never routed, and a host that sends 2 IPv6 packets a second. At second 20 spine-0 silently loses all it gets.
# Expected (P21, P28): a complete answer with the silent loss at spine-0, as in 1c5b57d.
# Got: an incomplete unknown whose loss is the 0.4% of IPv6 without a route.
# With --control nobody sends IPv6. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
for rack in 1, 2:
    fabric.racks[rack, f"fd00:{rack}::/64"] = [f"tor-{rack}"]
    fabric.put(
        "inventory",
        "rack",
        {"rack": rack, "prefix": f"fd00:{rack}::/64"},
        {"switch": f"tor-{rack}"},
    )
flows = [FLOW] + ([] if CONTROL else [Flow("fd00:1::5", "fd00:2::5", 17, 53, 2)])
fabric.run(20, *flows)
fabric.silent.add("spine-0")
fabric.run(20, *flows)
cluster, window = fabric.record(), fabric.window(5, 38)
why, losses = cluster.get("why", src=1, dst=2, **window), cluster.get("losses", **window)
loss = [why["loss"][key] for key in ("symptom", "at", "share")]
finish(
    why["complete"] and loss[:2] == ["silent", ["spine-0"]],
    f"3600 packets vanished at spine-0; why is {brief(why)} with loss {loss}; losses (complete {losses['complete']}) has {[p['lost'] for p in losses['pairs']]}",
)
