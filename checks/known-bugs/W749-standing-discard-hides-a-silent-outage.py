#!/usr/bin/env python3
# Trigger: the border has always discarded 192.168.0.0/16, to which nobody sends. A spine silently loses half of rack 1's packets to the outside for 10 s.
# Expected (P124, P128, P132; diagnosis.md, Outages): the answer is about the silent outage, as it is when the standing line is a deny.
# Got: a complete `never_worked` that blames the bogon line, which dropped no packet. The real outage is only in `context.earlier`.
# With --control the standing line is a deny of the same prefix. Needs answers_lib.py beside it.
from answers_lib import *

OUT = Flow("10.0.1.5", "198.51.100.8", 17, 53, 400)
fabric = Declared()
fabric.rack(1, "10.0.1.0/24", "tor-1")
fabric.rack(9, "0.0.0.0/0", "border")
fabric.put(*fabric.route("border", "10.0.1.0/24", "group", "up"))
fabric.set(
    4,
    fabric.acl("border", "192.168.0.0/16")
    if CONTROL
    else fabric.route("border", "192.168.0.0/16", "discard"),
)
fabric.run(20, OUT)
fabric.silent.add("spine-0")
fabric.run(10, OUT)
fabric.silent.clear()
fabric.run(20, OUT)

answer = fabric.record().get("why", src=1, dst=9, **fabric.window(10, 48))
loss, traffic = answer["loss"], answer["context"]["traffic"]
finish(
    loss["symptom"] == "silent" and loss["at"] == ["spine-0"],
    f"2000 packets vanished at spine-0 and {traffic['delivered']} arrived; why is {brief(answer)}, about {loss['symptom']} at {loss['at']}",
)
