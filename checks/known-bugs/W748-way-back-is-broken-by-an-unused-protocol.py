#!/usr/bin/env python3
# Trigger: no fault. Rack 1's switch has always denied incoming GRE, which nobody sends. TCP flows both ways, and all of it arrives.
# Expected (P136, P126): the two directions agree. `why 2 1` is `no_fault` with GRE as unused, so `why 1 2` calls no way back broken.
# Got: `why 1 2` begins "THE WAY BACK IS BROKEN ... Ask: fabricwise why 2 1", and that question says "No fault". Both are complete.
# With --control the unused filter is for a port, 23, in place of a protocol. Needs answers_lib.py beside it.
from answers_lib import *

fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.set(5, fabric.acl("tor-1", "10.0.1.0/24", **({"port": 23} if CONTROL else {"protocol": 47})))
fabric.run(
    30, Flow("10.0.1.5", "10.0.2.9", 6, 443, 400), Flow("10.0.2.9", "10.0.1.5", 6, 40000, 400)
)
cluster, window = fabric.record(), fabric.window(2, 28)

there, back = cluster.get("why", src=1, dst=2, **window), cluster.get("why", src=2, dst=1, **window)
assert back["verdict"] == "no_fault", brief(back)
headline = cluster.command(
    "why", 1, 2, "--since", window["since"], "--until", window["until"]
).stdout.splitlines()[0]
finish(
    not there["context"].get("way_back"), f"why 1 2 prints '{headline}'; why 2 1 is {brief(back)}"
)
