#!/usr/bin/env python3
# Trigger: one pinned route makes a loop between rack 2's switch and both spines. Every packet is recorded.
# Expected (P52, P125): `losses` places the loop where `why` and `impact` do, and `why --port 443` is `observed`, since that port's drops are recorded.
# Got: `losses` leaves out spine-1, which dropped a quarter of the packets, and `why --port 443` is `predicted`.
# With --control the route discards on both spines instead. Needs answers_lib.py beside it.
from answers_lib import *

FLOWS = Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), Flow("10.0.1.5", "10.0.2.9", 17, 53, 80)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.run(10, *FLOWS)
if CONTROL:
    fabric.set(
        7,
        *[fabric.route(spine, "10.0.2.0/24", "discard", table="pinned") for spine in fabric.spines],
    )
else:
    fabric.set(7, fabric.route("tor-2", "10.0.2.0/24", "group", "up", table="pinned"))
fabric.run(20, *FLOWS)
cluster, window = fabric.record(), fabric.window(2, 28)

loss = cluster.get("why", src=1, dst=2, port=443, **window)["loss"]
listed = cluster.get("losses", **window)["pairs"][0]["drops"][0]["at"]
finish(
    listed == loss["at"] and loss["evidence"] == "observed",
    f"why --port 443 is {loss['evidence']}, at {loss['at']}; losses has it at {listed}",
)
