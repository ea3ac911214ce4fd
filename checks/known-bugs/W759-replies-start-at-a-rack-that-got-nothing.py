#!/usr/bin/env python3
# Trigger: the virtual address 10.0.2.9 is rewritten to a server in rack 3. A line on rack 3's switch denies all its packets to rack 1.
# Expected (P134, P136): the replies start where the packets were delivered, so the way back is broken; or else `trace` is incomplete.
# Got: a complete `trace` that delivers the packets at tor-3, and all replies from tor-2, which they never reach. `why` has no `way_back`.
# With --control there is no rewrite, and the line is on rack 2's switch. Needs answers_lib.py beside it.
from answers_lib import *

fabric = Fabric()
for rack in 1, 2, 3:
    fabric.rack(rack, f"10.0.{rack}.0/24", f"tor-{rack}")
if not CONTROL:
    fabric.set(
        4, ("tor-1", "rewrite", {"name": "vip", "dst": "10.0.2.9/32"}, {"to": "10.0.3.9/32"})
    )
fabric.wait(10)
fabric.set(7, fabric.acl("tor-2" if CONTROL else "tor-3", "10.0.1.0/24"))
fabric.wait(20)

trace = fabric.record().get("trace", src=1, dst="10.0.2.9", at=fabric.at(28))
there, back = (
    [(way["outcome"], way["path"]) for way in trace[direction]]
    for direction in ("forward", "reply")
)
finish(
    not trace["complete"] or all(outcome != "delivered" for outcome, _ in back),
    f"complete {trace['complete']}; there {there}; back {back}",
)
