#!/usr/bin/env python3
# Trigger: fabric 1.1 has a bug in `deny`, and also renames the routes of the sound rule `local`. That sound rule then moves to the app edge, in its 2.1.
# Expected: 1.1 and line 10, `joint`, as 1c5b57d says (P21, P118, P130).
# Got: edge 2.1 is a confirmed cause too, and the relation is `each_sufficient`. Rolling 2.1 back would remove every rack's local route.
# --control: 1.1 leaves `local` alone.
from rules_lib import *

local = RULES["local"] if CONTROL else RULES["local"].replace('"r"', '"r2"')
w = World().begin()
w.deploy(
    "2.0",
    app="edge",
    telnet='acl(@S, N, 5, 0.0.0.0/0, D, 23, "deny") :- block(@"~config", N, S, D, Mode), Mode == "telnet"',
)
w.deploy("1.1", deny=RULES["deny"].replace('== "enforce"', '!= "off"'), local=local)
w.deploy("1.2", local=None, commit=False)
w.deploy("2.1", app="edge", local=local)
assert w.delivers(0, 1)
w.block(10, 1, "audit")
assert not w.delivers(0, 1)
answer = w.record().why()
right = not answer["complete"] or (causes(answer), answer["relation"]) == (
    ["1.1:deny", "line 10"],
    "joint",
)
finish(
    0 if right else 1, f"{'right' if right else 'WRONG'}: only 1.1 has a bug; why: {brief(answer)}"
)
