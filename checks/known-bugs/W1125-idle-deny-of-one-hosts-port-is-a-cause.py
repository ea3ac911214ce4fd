#!/usr/bin/env python3
# Trigger: a rack is denied at second 10 (line 1). Port 443, which nobody uses, is then denied for one idle host (line 2) and for its half of the rack (line 3).
# Expected (P21, P118; W1080): line 1 alone. Undoing line 2 brings back no header, since line 3 takes them all.
# Got: lines 1 and 2, complete and confirmed. With --control line 3 is left out.
from answers_lib import *

FLOWS = [
    Flow("10.0.1.5", f"10.0.2.{host}", 6, port, rate)
    for host, port, rate in ((66, 80, 100), (66, 8080, 20), (200, 80, 200))
]
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
for line, dst, port in (1, "10.0.2.0/24", 0), (2, "10.0.2.77/32", 443), (3, "10.0.2.0/25", 443):
    fabric.run(10, *FLOWS)
    if line < 3 or not CONTROL:
        fabric.set(line, fabric.acl("tor-1", dst, port=port))
fabric.run(35, *FLOWS)
answer = fabric.record().get("why", src=1, dst=2, **fabric.window(5, 60))
finish(
    not answer["complete"] or causes(answer) == ["net.conf:1"],
    f"{brief(answer)}, confirmed {answer['confirmed']}",
)
