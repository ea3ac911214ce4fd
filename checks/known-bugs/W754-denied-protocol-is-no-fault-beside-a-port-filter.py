#!/usr/bin/env python3
# Trigger: telnet has always been denied. At second 10 a line denies all UDP. The pair has sent only TCP. `why --protocol udp` is asked.
# Expected (P142: "`why --protocol P` names a filter that denies all of P"): the new line.
# Got: a complete `no_fault`, while `trace --protocol udp` shows every packet denied.
# With --control there is no telnet filter. Needs answers_lib.py beside it.
from answers_lib import *

WEB = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
if not CONTROL:
    fabric.set(5, fabric.acl("tor-1", "10.0.2.0/24", port=23))
fabric.run(10, WEB)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24", protocol=17))
fabric.run(30, WEB)
cluster = fabric.record()

why = cluster.get("why", src=1, dst=2, protocol="udp", **fabric.window(2, 38))
ways = {
    way["outcome"]
    for way in cluster.get("trace", src=1, dst=2, protocol="udp", at=fabric.at(38))["forward"]
}
finish(
    "net.conf:7" in causes(why),
    f"why --protocol udp is {brief(why)}; the outcomes of trace are {sorted(ways)}",
)
