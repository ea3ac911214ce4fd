#!/usr/bin/env python3
# Trigger: no fault. The border has always denied packets from 192.168.0.0/16, as anti-spoofing does. All of the outside's packets to rack 2 arrive.
# Expected (P132: "A pair that once delivered is never `never_worked`"; traffic.md: for headers shut since the records began,
#   one delivered packet is enough): any other verdict.
# Got: a complete, confirmed `never_worked` that blames the filter, beside counts of 100% delivered.
# With --control the filter is for one port. Needs answers_lib.py beside it.
from answers_lib import *

fabric = Declared()
fabric.rack(2, "10.0.2.0/24", "tor-2")
fabric.rack(9, "0.0.0.0/0", "border")
fabric.put(*fabric.route("border", "10.0.2.0/24", "group", "up"))
fabric.set(4, fabric.acl("border", "0.0.0.0/0", src="192.168.0.0/16", port=23 if CONTROL else 0))
fabric.run(40, Flow("198.51.100.8", "10.0.2.9", 6, 443, 400))
cluster, window = fabric.record(), fabric.window(10, 38)

why = cluster.get("why", src=9, dst=2, **window)
headline = cluster.command(
    "why", 9, 2, "--since", window["since"], "--until", window["until"]
).stdout.splitlines()[0]
traffic = why["context"]["traffic"]
finish(
    why["verdict"] != "never_worked",
    f"{traffic['delivered']} of {traffic['sent']} arrived; why is {brief(why)}: '{headline}'",
)
