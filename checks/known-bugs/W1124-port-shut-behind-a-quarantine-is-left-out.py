#!/usr/bin/env python3
# Trigger: the rack's only server of port 443 is quarantined at second 20 (line 1). At 40 port 443 is denied for the whole rack (line 2).
#   Its clients keep sending, and their dropped packets are recorded.
# Expected (P118, P119): both lines, since undoing the quarantine brings back no packet; or an incomplete answer.
# Got: the quarantine as the single, confirmed cause. With --control a second host serves port 443 too.
from answers_lib import *

FLOWS = [
    Flow("10.0.1.5", "10.0.2.200", 6, 443, 300),
    Flow("10.0.1.5", "10.0.2.9", 6, 8080, 200),
] + [Flow("10.0.1.5", "10.0.2.9", 6, 443, 50)] * CONTROL
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(20, *FLOWS)
fabric.set(1, fabric.acl("tor-2", "10.0.2.200/32", priority=300))
fabric.run(20, *FLOWS)
fabric.set(2, fabric.acl("tor-2", "10.0.2.0/24", port=443))
fabric.run(25, *FLOWS)
answer = fabric.record().get("why", src=1, dst=2, **fabric.window(5, 60))
finish(
    not answer["complete"] or "net.conf:2" in causes(answer),
    f"{brief(answer)}, {answer['relation']}, confirmed {answer['confirmed']}, share {answer['loss']['share']:.2f}, restores {answer.get('restores')}",
)
