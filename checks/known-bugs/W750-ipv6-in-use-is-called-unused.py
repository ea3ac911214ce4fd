#!/usr/bin/env python3
# Trigger: two racks are listed with IPv6, but nobody has routed it. Their hosts begin to use it, and the spines count and record 11,200 `no_route` drops.
# Expected (P140, P125, P28): asked by IPv6 address, `why` gives those drops to the missing route: an observed loss, with nothing unexplained
#   beside it. Asked by rack, it does not list IPv6 as unused while it reports IPv6's drops as loss that the tables do not show.
# Got: by address, an `unknown` that is incomplete for good: the loss is `predicted`, "0 dropped", and the same packets are a second, unexplained loss.
#   By rack, IPv6 is in `context.unused`, and `loss.headers` is empty.
# With --control rack 1's prefix is routed, so that only rack 2's is not. Needs answers_lib.py beside it.
from answers_lib import *

V4, V6 = (
    Flow("10.0.1.5", "10.0.2.9", 6, 443, 400),
    Flow("2001:db8:0:1::5", "2001:db8:0:2::9", 6, 443, 400),
)
fabric = Declared()
for rack in 1, 2:
    switch, prefix = f"tor-{rack}", f"2001:db8:0:{rack}::/64"
    fabric.rack(rack, f"10.0.{rack}.0/24", switch)
    if CONTROL and rack == 1:
        fabric.rack(rack, prefix, switch)
    else:
        fabric.put("inventory", "rack", {"rack": rack, "prefix": prefix}, {"switch": switch})
        fabric.racks[rack, prefix] = [switch]
fabric.run(10, V4)
fabric.run(30, V4, V6)
cluster, window = fabric.record(), fabric.window(2, 38)

racks, hosts = (
    cluster.get("why", src=1, dst=2, **window),
    cluster.get("why", src=V6.src, dst=V6.dst, **window),
)
unused = [each["headers"] for each in racks["context"]["unused"]]
finish(
    hosts["complete"]
    and hosts["loss"]["evidence"] == "observed"
    and not hosts["context"].get("unexplained")
    and not unused,
    f"by address: {brief(hosts)}, {hosts['loss']['evidence']}, {hosts['context']['traffic']['dropped']} dropped, "
    f"unexplained beside it: {bool(hosts['context'].get('unexplained'))}; by rack: {brief(racks)}, unused {unused}",
)
