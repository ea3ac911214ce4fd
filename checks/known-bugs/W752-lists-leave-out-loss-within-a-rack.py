#!/usr/bin/env python3
# Trigger: rack 1 has two subnets, and its switch routes between them. A line denies one to the other, and 7,200 packets are counted as dropped.
# Expected (P52, P53): `losses` and `impact` list the pair for which `why` names the line.
# Got: `why 1 1` and `why 10.0.1.5 10.0.3.9` name it, as an observed loss. Both lists are complete and empty, so the line reads as harmless.
# With --control the second subnet is a rack of its own on the same switch. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.3.9", 6, 443, 400)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(3 if CONTROL else 1, "10.0.3.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(10, FLOW)
fabric.set(7, fabric.acl("tor-1", "10.0.3.0/24", src="10.0.1.0/24"))
fabric.run(20, FLOW)
cluster, window = fabric.record(), fabric.window(2, 28)

why = cluster.get("why", src=FLOW.src, dst=FLOW.dst, **window)
assert causes(why) == ["net.conf:7"], brief(why)
lists = cluster.get("losses", **window), cluster.get("impact", change="net.conf:7", **window)
said = [(each["complete"], sum(pair["lost"] for pair in each["pairs"])) for each in lists]
finish(
    all(lost == 7200 for _, lost in said),
    f"why is {brief(why)}, and 7200 were dropped; (complete, lost) of losses and impact: {said}",
)
