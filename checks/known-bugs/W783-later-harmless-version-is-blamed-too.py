#!/usr/bin/env python3
# Trigger: version 1.1 has a bug: its rule `up` leaves out one rack. Version 1.2 keeps the bug and only renames the ECMP groups, which
#   takes an edit of `up` and of `members`. In the control, 1.2 renames the routes, which takes an edit of `up` alone.
# Expected: the single cause 1.1 (P21, P130; causes.md: "A later deploy that keeps it ... is not named").
# Got: confirmed and each_sufficient, with 1.2's sound rule `members`. With only the bug mended, 1.2 delivers.
from rules_lib import *

bug, group = ', L != "leaf-1"', ', G = concat("to-", L)'
w = World().begin()
w.deploy("1.1", up=RULES["up"] + bug)
if CONTROL:
    later = dict(up=RULES["up"].replace('"r"', '"rack"'))
else:
    later = dict(
        up=RULES["up"].replace('"group", L', '"group", G') + group,
        members=RULES["members"].replace("@M, L, S", "@M, G, S") + group,
    )
w.deploy("1.2", **later | dict(up=later["up"] + bug))
assert not w.delivers(0, 1) and w.delivers(0, 2)
asked = w.time
w.deploy("1.3", **later)
assert w.delivers(0, 1)
answer = w.record().why(until=asked)
right = causes(answer) == ["1.1:up"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: only 1.1 brought a bug; why: {brief(answer)}",
)
