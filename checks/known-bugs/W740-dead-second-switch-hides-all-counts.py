#!/usr/bin/env python3
# Trigger: rack 1 hangs off two switches. One dies, a monitor records that, and the other carries all the traffic.
#   Twenty seconds later a spine silently loses half of the pair's packets.
# Expected (P128, P137, P52, P68): `why` reports the silent loss at spine-0, `losses` lists the pair, and `traffic` has the counted packets.
# Got: a complete `no_fault` with "0 sent", a complete empty `losses`, and a complete `traffic` of no packets, for as long as the switch is dead.
# With --control the switch does not die. Needs answers_lib.py beside it.
from answers_lib import *

FLOW = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1a tor-1b")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(10, FLOW)
if not CONTROL:
    death = fabric.switch("tor-1b", up=False)
    for spine in fabric.spines:
        fabric.drop(spine, "member", {"group": "10.0.1.0/24", "next": "tor-1b"}, death)
fabric.run(20, FLOW)
fabric.silent.add("spine-0")
fabric.run(30, FLOW)
cluster, window = fabric.record(), fabric.window(20, 58)

why = cluster.get("why", src=1, dst=2, **window)
losses = cluster.get("losses", **window)
traffic = cluster.get("traffic", src=1, dst=2, **window)
lost = sum(row[5] for row in fabric.log if row[0] < 58 and row[3] == "silent")
listed, sent = (
    sum(pair["lost"] for pair in losses["pairs"]),
    sum(span["sent"] for span in traffic["spans"]),
)
placed = (why.get("loss") or {}).get("at") == ["spine-0"]
finish(
    placed and abs(listed - lost) <= 400 and sent == 38 * 400,
    f"{lost} of {38 * 400} packets vanished at spine-0; why is {brief(why)}; losses (complete {losses['complete']}) has {listed} lost; "
    f"traffic (complete {traffic['complete']}) has {sent} sent",
)
