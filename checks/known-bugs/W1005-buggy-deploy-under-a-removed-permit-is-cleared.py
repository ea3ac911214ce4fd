#!/usr/bin/env python3
# Trigger: 1.1 has a bug, and denies a pair that is only to be audited. A permit covers that, until 1.2 drops the rule for permits.
# Expected: 1.1 among the joint causes, as 1c5b57d says (P118, P130).
# Got: 1.2 is the single, confirmed cause.
# --control: 1.2 ends the permits by an edit of that rule.
from rules_lib import *

permit = 'acl(@S, N, 300, 0.0.0.0/0, D, 0, "permit") :- block(@"~config", N, S, D, Mode), Mode == "allow"'
w = World().begin(permit=permit)
w.block(11, 1, "allow")
w.block(10, 1, "audit")
w.deploy("1.1", deny=RULES["deny"].replace('== "enforce"', '== "audit"'))
assert w.delivers(0, 1)
w.deploy("1.2", permit=permit.replace("allow", "never") if CONTROL else None)
assert not w.delivers(0, 1)
answer = w.record().why()
w.deploy("1.3", deny=RULES["deny"])
assert w.delivers(0, 1)
right = not answer["complete"] or "1.1:deny" in causes(answer)
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: mending 1.1's rule ends the loss; why: {brief(answer)}",
)
