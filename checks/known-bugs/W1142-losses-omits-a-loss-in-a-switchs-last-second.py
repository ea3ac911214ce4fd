#!/usr/bin/env python3
# Trigger: 52 racks. Rack 1 is on two switches. In second 10, spine-0 silently loses 400 of the pair's 800 packets.
#   tor-1b then dies, and takes that second's counts along, with its 400 sent packets.
# Expected (P52): `losses` over 2..30 lists the pair or is incomplete, as `why` is since the fix of W1060.
# Got: a complete, empty list. With --control there are only two racks.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 800)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1 tor-1b")
fabric.rack(2, "10.0.2.0/24", "tor-2")
for number in () if CONTROL else range(100, 150):
    fabric.rack(number, f"10.1.{number}.0/24", "tor-9")
fabric.run(10, FLOW)
last = len(fabric.plan)
fabric.silent.add("spine-0")
fabric.run(1, FLOW)
fabric.silent.clear()
for step in fabric.plan[last:]:
    if step[1] == "tor-1b":
        step[:] = "transit", "tor-1b", 1, 2, 0, 0
fabric.switch("tor-1b", False)
fabric.run(30, FLOW)
fabric.switch("tor-1b", True)
fabric.run(5, FLOW)
cluster, window = fabric.record(), fabric.window(2, 30)
why, losses = cluster.get("why", src=1, dst=2, **window), cluster.get("losses", **window)
finish(
    losses["pairs"] or not losses["complete"],
    f"why is {brief(why)}; losses has complete {losses['complete']} and {losses['pairs']}",
)
