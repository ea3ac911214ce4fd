#!/usr/bin/env python3
# Trigger: lines 10 and 11 give the same deny through two rules. The entry cites line 10. A deploy removes the rule that reads line 10, so
#   only line 11 holds the entry. The control deletes line 10 instead.
# Expected: `explain` of the key has a tree `current` with line 11 (P133; rules.md: "what it cites may be gone. `explain` of its key then adds its current reason").
# Got: a complete answer of line 10 and the removed rule, and no `current`. Deleting line 10 changes nothing.
from rules_lib import *

deny = RULES["deny"].replace("@S, N,", '@S, "blocked",')
w = World().begin(deny=deny, quarantine=deny.replace("enforce", "quarantine"))
w.block(10, 1)
holder = w.block(11, 1, "quarantine")
w.block(10, 1, op="delete") if CONTROL else w.deploy("1.1", deny=None)
key = {name: value for name, value in w.rows("leaf-0", "acl")[0].items() if name != "action"}
answer = w.record().cluster.ask(
    "a", "explain", device="leaf-0", relation="acl", key=json.dumps(key), at=iso(w.until)
)
current = answer.get("current") and [each["id"] for each in answer["current"]["vertices"]]
right = holder in (current or ())
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: only {holder} holds the entry; complete {answer['complete']}, first reason {[each['id'] for each in answer['vertices']]}, current {current}",
)
