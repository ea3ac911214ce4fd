#!/usr/bin/env python3
# Trigger: version 1.1 breaks the rule `want`, which now takes audited blocks too, and gives the rule `place` below it another priority.
#   The control leaves `place` alone.
# Expected: version 1.1 in its rule `want`, with that rule's text before and after (P21, P119; causes.md: undone by "running the rule's previous text").
# Got: the rule `place`, confirmed. With the previous text of `place`, the loss goes on.
from rules_lib import *

want = 'wanted(@"fabric", N, S, D) :- block(@"config", N, S, D, Mode), Mode == "enforce"'
place = 'acl(@S, N, 100, 0.0.0.0/0, D, 0, "deny") :- wanted(@"fabric", N, S, D)'
w = World().begin(
    "relation wanted(name: text | switch: text, dst: prefix).", deny=None, want=want, place=place
)
w.block(10, 1, "audit")
assert w.delivers(0, 1)
w.deploy(
    "1.1",
    want=want.replace('== "enforce"', '!= "off"'),
    place=place if CONTROL else place.replace("100", "200"),
)
asked = w.time
w.deploy("1.2", place=place)
assert not w.delivers(0, 1)
answer = w.record().why(until=asked)
right = causes(answer) == ["1.1:want", "line 10"]
finish(
    0 if right else 1, f"{'right' if right else 'WRONG'}: the bug is in want; why: {brief(answer)}"
)
