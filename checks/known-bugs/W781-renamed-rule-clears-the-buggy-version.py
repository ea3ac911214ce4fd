#!/usr/bin/env python3
# Trigger: version 1.1 has a bug: it enforces blocks that are only to be audited. Version 1.2 renames that rule and changes nothing else.
#   In the control, 1.2 keeps the name.
# Expected: version 1.1 among the causes (P130: "blamed on the version that first had it"), and not 1.2.
# Got: a complete, confirmed answer whose single cause is the sound audit line.
from rules_lib import *

bug = RULES["deny"].replace('== "enforce"', '!= "off"')
w = World().begin()
w.deploy("1.1", deny=bug)
w.deploy("1.2", deny=bug.replace("100", "200")) if CONTROL else w.deploy(
    "1.2", deny=None, place_block=bug
)
w.block(10, 1, "audit")
assert not w.delivers(0, 1)
answer = w.record().why()
right = [each["version"] for each in answer["causes"] if each["kind"] == "controller"] == ["1.1"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: the bug came with 1.1; why: {brief(answer)}",
)
