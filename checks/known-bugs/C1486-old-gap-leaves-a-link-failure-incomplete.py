#!/usr/bin/env python3
# Trigger: an allow-list permits a port that nobody uses. A loop that was there from the start is mended during a gap of the destination's
#   switch, and a link fails over a minute after that gap has ended.
# Expected: the link, complete, since the gap ended before the moment being diagnosed. Got: the link, incomplete (`gap`).
# --control: there is no gap.
from answers_lib import *


class Gapped(Fabric):
    unheard = None

    def step(self, *step):
        if step[0] == "ended":
            step = (*step[:-1], [hop for hop in step[-1] if hop[0] != self.unheard])
        if step[1] != self.unheard:
            super().step(*step)


RACK = "10.1.2.0/24"
fabric, web = Gapped(), Flow("10.1.1.9", "10.1.2.200", 6, 80, 200)
fabric.rack(1, "10.1.1.0/24", "tor-1", 1)
fabric.rack(2, RACK, "tor-2", 2)
fabric.set(11, fabric.route("spine-0", RACK, "next", "tor-1", table="pinned"))
fabric.set(12, fabric.acl("tor-1", RACK, priority=1, name="default"))
for port in 80, 443:
    fabric.set(port, fabric.acl("tor-1", RACK, "permit", 50, port=port, name=f"p{port}"))
fabric.run(27, web)
if not CONTROL:
    fabric.step("stop", "tor-2")
    fabric.unheard = "tor-2"
fabric.run(8, web)
fabric.set(11)
fabric.run(7, web)
if not CONTROL:
    fabric.unheard = None
    fabric.restate("tor-2")
fabric.run(68, web)
fabric.link("tor-2", "spine-0", up=False)
fabric.run(20, web)
answer = fabric.record().get("why", src=1, dst=2, **fabric.window(2, 124))
assert causes(answer) == ["link_down"], brief(answer)
finish(answer["complete"], brief(answer))
