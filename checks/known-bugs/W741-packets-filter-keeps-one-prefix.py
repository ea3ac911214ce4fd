#!/usr/bin/env python3
# Trigger: two dual-stack racks. A line denies port 443 over IPv6. `packets` is asked with --port 443 (or --protocol).
# Expected (P142, P140, P54): the packets of the unfiltered list that go to port 443, the denied ones among them.
# Got: a complete list of the first prefix's packets alone, all delivered. `why --port 443` likewise gives only that prefix as `context.only`.
# With --control the racks have IPv6 alone. Needs answers_lib.py beside it.
from answers_lib import *

flows = [
    Flow("2001:db8:0:1::5", "2001:db8:0:2::9", 6, 443, 40),
    Flow("2001:db8:0:1::5", "2001:db8:0:2::9", 17, 53, 4),
]
fabric = Fabric()
for rack in 1, 2:
    fabric.rack(rack, f"2001:db8:0:{rack}::/64", f"tor-{rack}")
    if not CONTROL:
        fabric.rack(rack, f"10.0.{rack}.0/24", f"tor-{rack}")
if not CONTROL:
    flows.append(Flow("10.0.1.5", "10.0.2.9", 6, 443, 40))
fabric.run(10, *flows)
fabric.set(7, fabric.acl("tor-2", "2001:db8:0:2::/64", port=443))
fabric.run(20, *flows)
cluster = fabric.record()

truth = collections.Counter()
for second, _, flow, outcome, _, count in fabric.log:
    if 2 < second < 28 and flow.port == 443:
        truth[outcome] += count
said = []
for narrowing in {"port": 443}, {"protocol": "tcp"}:
    listing = cluster.get("packets", src=1, dst=2, limit=10000, **narrowing, **fabric.window(2, 28))
    said.append(
        (
            narrowing,
            listing["complete"],
            dict(collections.Counter(packet["outcome"] for packet in listing["packets"])),
        )
    )
finish(
    all(got == truth for *_, got in said),
    f"recorded {dict(truth)}; (filter, complete, listed): {said}",
)
