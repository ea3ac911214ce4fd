#!/usr/bin/env python3
# Trigger: a bad config line denies a rack under version 1.0. Version 1.1 then adds a helper rule that nothing reads, and 1.2 makes the
#   deny rule read it. Neither changes an entry on any switch. The control ships the same two edits as one version.
# Expected: the line alone (P21, P130; integration.md: "A deploy is blamed only if the same inputs gave another output").
# Got: version 1.1 is a confirmed joint cause, "undo whichever is easiest". Going back to 1.0 leaves the loss as it is.
from rules_lib import *

w = World().begin()
w.block(10, 1)
tables = w.rows("leaf-0", "acl")
helper = dict(
    declare="relation wanted(name: text | switch: text, dst: prefix).",
    want='wanted(@"fabric", N, S, D) :- block(@"config", N, S, D, Mode), Mode == "enforce"',
)
reader = dict(deny='acl(@S, N, 100, 0.0.0.0/0, D, 0, "deny") :- wanted(@"fabric", N, S, D)')
if CONTROL:
    w.deploy("1.1", **helper, **reader)
else:
    w.deploy("1.1", **helper)
    w.deploy("1.2", **reader)
assert w.rows("leaf-0", "acl") == tables and not w.delivers(0, 1)
asked = w.time
w.deploy("1.0", want=None, deny=RULES["deny"])
assert not w.delivers(0, 1)
answer = w.record().why(until=asked)
right = causes(answer) == ["line 10"] and answer["complete"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: every version denies the rack because of line 10; why: {brief(answer)}",
)
