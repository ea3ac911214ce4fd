#!/usr/bin/env python3
# Trigger: a rack is unlisted from second 10 to 30, stays attached, and is listed again under another number. A deny stands from 15 to 25.
#   The question names an address.
# Expected: the deny, or an incomplete answer. Got: a complete `no_fault`.
# --control: it is listed again under its old number.
from answers_lib import *

RACK = "10.1.2.0/24"
fabric = Fabric()
fabric.rack(1, "10.1.1.0/24", "tor-1", 1)
fabric.rack(2, RACK, "tor-2", 2)
fabric.wait(10)
fabric.drop("inventory", "rack", {"rack": 2, "prefix": RACK})
fabric.wait(5)
fabric.set(11, fabric.acl("tor-2", RACK))
fabric.wait(10)
fabric.set(11)
fabric.wait(5)
fabric.put("inventory", "rack", {"rack": 2 if CONTROL else 7, "prefix": RACK}, {"switch": "tor-2"})
fabric.wait(20)
answer = fabric.record().get("why", src="10.1.1.9", dst="10.1.2.9", **fabric.window(2, 45))
finish(
    causes(answer) == ["net.conf:11"] or not answer["complete"],
    f"{brief(answer)}, since second {fabric.second(answer['window']['since'])}",
)
