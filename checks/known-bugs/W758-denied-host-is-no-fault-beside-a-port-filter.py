#!/usr/bin/env python3
# Trigger: the source's switch has always denied telnet. At second 10 a line denies everything to the host 10.0.2.66.
#   The pair's traffic so far is for another host. `why 1 10.0.2.66` is asked.
# Expected (P140, P21, P134): the new line, as it is without the telnet filter.
# Got: a complete "No fault: nothing stops packets", while `trace` shows every packet to that host denied.
# With --control there is no telnet filter. Needs answers_lib.py beside it.
from answers_lib import *

WEB = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
if not CONTROL:
    fabric.set(5, fabric.acl("tor-1", "10.0.2.0/24", port=23))
fabric.run(10, WEB)
fabric.set(7, fabric.acl("tor-2", "10.0.2.66/32"))
fabric.run(30, WEB)
cluster = fabric.record()

why = cluster.get("why", src=1, dst="10.0.2.66", **fabric.window(2, 38))
ways = {
    way["outcome"]
    for way in cluster.get("trace", src=1, dst="10.0.2.66", at=fabric.at(38))["forward"]
}
finish(
    "net.conf:7" in causes(why),
    f"why 1 10.0.2.66 is {brief(why)}; the outcomes of trace are {sorted(ways)}",
)
