#!/usr/bin/env python3
"""A rack is blackholed for two minutes. One host is quarantined meanwhile, and stays so. The complete answer is a loss of 0.4%, which
began 90 s before its only cause was written, and the total outage is nowhere in it.

Run from a checkout's root, with bugs/repros/fabric.py beside this file. Exits 1 while the fault is there.
With --control the host is quarantined after the outage.
"""

from fabric import *

control = "--control" in sys.argv
f = Fabric()
discard, quarantine = (
    f.static("scrub", "leaf-1", "10.0.2.0/24"),
    f.filter("quarantine", "leaf-2", "10.0.2.77/32"),
)
for second, line in sorted(
    [(300, discard), (420, f.gone(discard)), (450 if control else 390, quarantine)],
    key=lambda each: each[0],
):
    f.commit(second, line)
with Cluster() as c:
    c.record(f.lines(600))
    why = c.why(f, 200, 500)
losses = [why["loss"], *why["context"].get("earlier", [])]
finish(
    incomplete(why) or any(loss["share"] > 0.9 for loss in losses),
    "the total loss from second 300 to 420 somewhere in the answer",
    f"{brief(why)}, with {[(loss['share'], seconds(f, loss.get('began')), seconds(f, loss.get('ended'))) for loss in losses]}",
)
