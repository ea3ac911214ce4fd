#!/usr/bin/env python3
# Trigger: 1.1 only renames the routes of `local` and `up`. 1.2 has a bug in `deny`, and 1.3 a separate one in `down`. Each also renames one of those routes.
# Expected: 1.2, 1.3 and line 10, as 1c5b57d says, and not 1.1 (P21, P130).
# Got: the harmless 1.1 is a confirmed cause. 1.3 and the line are not named.
# --control: 1.1 changes no rule.
from rules_lib import *


def renamed(rule, name):
    return {rule: RULES[rule].replace('"r"', f'"{name}"')}


w = World().begin()
w.block(10, 1, "audit")
w.deploy("1.1", **({} if CONTROL else renamed("local", "r2") | renamed("up", "r2")))
assert w.delivers(0, 1)
w.deploy("1.2", deny=RULES["deny"].replace('== "enforce"', '!= "off"'), **renamed("local", "r3"))
w.deploy("1.3", down=RULES["down"] + ', L != "~leaf-1"', **renamed("up", "r4"))
assert not w.delivers(0, 1)
answer = w.record().why()
right = not answer["complete"] or sorted(
    each["version"] for each in answer["causes"] if each["kind"] == "controller"
) == ["1.2", "1.3"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: the bugs came with 1.2 and 1.3; why: {brief(answer)}",
)
