#!/usr/bin/env python3
# Trigger: a rack's second switch is taken out of service: its `attachment` is deleted, and 10 s later it is switched off.
#   After that a line denies the pair for 10 s, and the destination's switch counts 4,000 drops.
# Expected (P28, P137, P145): a complete, observed answer and 4,000 lost packets. The old switch recorded all the time that it was attached.
# Got: any window that reaches back to the attachment is incomplete for good (`gap` on the old switch), the loss is `predicted`, and `losses` has 0 lost.
# With --control the old switch goes on recording. Needs answers_lib.py beside it.
from answers_lib import *

FLOW, PREFIX = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), "10.0.1.0/24"
fabric = Fabric()
fabric.rack(1, PREFIX, "tor-1a tor-1b")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(10, FLOW)
fabric.drop("inventory", "attachment", {"rack": 1, "switch": "tor-1b", "prefix": PREFIX})
fabric.racks[1, PREFIX].remove("tor-1b")
for spine in fabric.spines:
    fabric.drop(spine, "member", {"group": PREFIX, "next": "tor-1b"})
fabric.run(10, FLOW)
if not CONTROL:
    fabric.step("stop", "tor-1b")
fabric.run(10, FLOW)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24"))
fabric.run(10, FLOW)
fabric.set(7)
fabric.run(20, FLOW)
cluster, window = fabric.record(), fabric.window(2, 58)
why, losses = cluster.get("why", src=1, dst=2, **window), cluster.get("losses", **window)
lost = sum(pair["lost"] for pair in losses["pairs"])
finish(
    why["complete"] and why["loss"]["evidence"] == "observed" and lost == 4000,
    f"why is {brief(why)}, {why['loss']['evidence']}; losses (complete {losses['complete']}) has {lost} of 4000 lost",
)
