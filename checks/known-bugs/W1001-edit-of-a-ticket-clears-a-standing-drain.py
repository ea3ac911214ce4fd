#!/usr/bin/env python3
# Trigger: one edit of line 10 drains spine-1 and gives a ticket. A second changes only the ticket. Then the link to the other spine fails.
# Expected: the drain and the failure as joint causes (P21, P118). The spine is still drained.
# Got: the failure is the single, confirmed cause.
# --control: the ticket is not edited.
from rules_lib import *

w = World().begin(
    "relation spine(name: text | state: text, ticket: text).",
    members=RULES["members"] + ', spine(@"~config", S, "active", _)',
)


def spine(n, state, ticket):
    return w.line(9 + n, "spine", {"name": f"~spine-{n}"}, {"state": state, "ticket": ticket})


spine(0, "active", "")
spine(1, "active", "")
w.start = w.time
w.commit()
spine(1, "drained", "T-1")
if not CONTROL:
    spine(1, "drained", "T-2")
assert w.delivers(0, 1)
w.link(w.leaves[0], w.spines[0], False)
assert not w.delivers(0, 1)
answer = w.record().why()
right = not answer["complete"] or causes(answer) == ["line 10", "link_down"]
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: line 10 still drains the other spine; why: {brief(answer)}",
)
