#!/usr/bin/env python3
# Trigger: rack 9 is the outside, 0.0.0.0/0. Rack 2 is fenced off by a deny on its own switch, and then leaves the inventory.
#   Every packet from rack 1 to the outside arrives all along.
# Expected (P21, P139, P53): `why 1 9` is `no_fault`, as it is for a window that ends before rack 2 leaves, and `impact` of the deny does not list 1 to 9.
# Got: once the window holds the removal, a complete `cause` that blames the deny for an outage of 1 to 9 in the time when the addresses were rack 2's.
#   The mirror case: a new inner rack makes a recorded outage of the outer one a complete `unexplained`, with an empty `impact`.
# With --control rack 2 stays listed. Needs answers_lib.py beside it.
from answers_lib import *

OUT = Flow("10.0.1.5", "198.51.100.8", 17, 53, 400)
fabric = Fabric()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2", line=2)
fabric.rack(9, "0.0.0.0/0", "border")
for prefix in "10.0.1.0/24", "10.0.2.0/24":
    fabric.put(*fabric.route("border", prefix, "group", "up"))
fabric.run(10, OUT)
fabric.set(7, fabric.acl("tor-2", "10.0.2.0/24"))
fabric.run(20, OUT)
if not CONTROL:
    fabric.set(2)
    fabric.drop(*fabric.route("border", "10.0.2.0/24", "group")[:3])
    fabric.drop("inventory", "rack", {"rack": 2, "prefix": "10.0.2.0/24"})
fabric.run(20, OUT)
cluster = fabric.record()

before, after = (cluster.get("why", src=1, dst=9, **fabric.window(2, until)) for until in (28, 48))
assert before["verdict"] == "no_fault", brief(before)
hit = [
    (pair["racks"]["src"], pair["racks"]["dst"])
    for pair in cluster.get("impact", change="net.conf:7", **fabric.window(2, 48))["pairs"]
]
span = after.get("loss") and [fabric.second(after["loss"][end]) for end in ("began", "ended")]
finish(
    after["verdict"] == "no_fault" and (1, 9) not in hit,
    f"until second 28 why is {brief(before)}; until 48 it is {brief(after)}, outage {span}; impact lists {hit}",
)
