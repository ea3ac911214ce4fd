#!/usr/bin/env python3
# Trigger: 1.1 breaks the leaves' rule `up`. 1.2 drops the spines' rule `down` by mistake. They share no rule.
# Expected: both, `each_sufficient`, as 1c5b57d says (P118, P130; causes.md: "two separate bugs are both named").
# Got: 1.1 is the single, confirmed cause. With `up` mended the pair still loses everything.
# --control: 1.2 breaks `down` by an edit.
from rules_lib import *

w = World().begin()
w.deploy("1.1", up=RULES["up"] + ', L != "~leaf-1"')
w.deploy("1.2", down=RULES["down"] + ', L != "~leaf-1"' if CONTROL else None)
answer = w.record().why()
w.deploy("1.3", up=RULES["up"])
assert not w.delivers(0, 1)
right = not answer["complete"] or causes(answer) == ["1.1:up", "1.2:down"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: 1.1 and 1.2 each have a bug; why: {brief(answer)}",
)
