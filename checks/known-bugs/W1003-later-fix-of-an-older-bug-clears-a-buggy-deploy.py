#!/usr/bin/env python3
# Trigger: 1.0 wrongly enforces blocks that are off. 1.1 brings another bug, and enforces those that are to be audited. 1.2 mends the first bug,
#   and the pair works. Then line 10 audits the pair, on the switch that has the block that is off.
# Expected: 1.1 and line 10, `joint`, as 1c5b57d says (P21, P130).
# Got: the sound line is the single, confirmed cause.
# --control: the block that is off is for another rack.
from rules_lib import *

w = World().begin(stale=RULES["deny"].replace("enforce", "off"))
w.block(11, 2 if CONTROL else 1, "off")
w.deploy("1.1", deny=RULES["deny"].replace('== "enforce"', '!= "off"'))
w.deploy("1.2", stale=None)
w.start = w.time
w.commit()
assert w.delivers(0, 1)
w.block(10, 1, "audit")
assert not w.delivers(0, 1)
answer = w.record().why()
right = not answer["complete"] or causes(answer) == ["1.1:deny", "line 10"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: the bug came with 1.1; why: {brief(answer)}",
)
