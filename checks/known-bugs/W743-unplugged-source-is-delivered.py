#!/usr/bin/env python3
# Trigger: the port (`outlet`) between the source rack and its only switch goes down, and the switch and a monitor record that.
#   The same holds for a rack on two switches whose outlets are both down.
# Expected (P137, P21, P134; diagnosis.md: "A rack's own switch or port failed: an outage"): the rack's packets cannot enter,
#   so `why 1 2` names link_down, as it names switch_down for a dead source, and `trace` does not deliver them.
# Got: a complete `no_fault` (only the way back is called broken), and `trace` has "all delivered" through the unplugged port.
# With --control the destination's port goes down instead. Needs answers_lib.py beside it.
from answers_lib import *

fabric = Fabric()
for rack in 1, 2:
    switch, prefix = f"tor-{rack}", f"10.0.{rack}.0/24"
    fabric.rack(rack, prefix, switch)
    fabric.put(switch, "outlet", {"name": "hosts", "prefix": prefix})
    fabric.put(*fabric.route(switch, prefix, "flows", "0"))
    fabric.put(
        switch,
        "flow",
        {
            "table": 0,
            "priority": 10,
            "from": "*",
            "src": "0.0.0.0/0",
            "dst": prefix,
            "port": 0,
            "name": "out",
        },
        {"action": "next", "via": "hosts", "to": "0.0.0.0/0"},
    )
fabric.wait(10)
fabric.link("tor-2" if CONTROL else "tor-1", "hosts", up=False)
fabric.wait(30)
cluster = fabric.record()

why = cluster.get("why", src=1, dst=2, **fabric.window(2, 38))
ways = [
    (way["outcome"], way["share"])
    for way in cluster.get("trace", src=1, dst=2, at=fabric.at(38))["forward"]
]
finish(
    causes(why) == ["link_down"] and all(outcome != "delivered" for outcome, _ in ways),
    f"the rack's only port has been down for 28 s; why is {brief(why)}; trace gives {ways}",
)
