#!/usr/bin/env python3
# Trigger: lines 10 and 11 give the same deny, which cites line 10. Line 10 is deleted. The repository's writer then restarts, and `explain`
#   of the key is asked about a time before it has restated. The control asks about a time before the restart.
# Expected: a tree `current`, or an answer that names the repository's gap (P133, P23).
# Got: a complete answer with no `current` and nothing missing or lagging, as if line 10 still stood.
from rules_lib import *

w = World(start=now() - 200 * 10**6).begin(deny=RULES["deny"].replace("@S, N,", '@S, "blocked",'))
w.block(10, 1)
w.block(11, 1)
w.block(10, 1, op="delete")
before = w.time - 10**6
w.feed.progress(w.time, "config")
w.feed.restart("config")
w.write("insert", "config", "started", {}, {}, source="inventory")
w.time += 10 * 10**6
during = w.time - 5 * 10**6
for (device, relation, _), (key, value, handle, fields) in list(w.live.items()):
    if device == "config":
        w.write("insert", device, relation, key, value, handle, **fields)
w.feed.line(w.time, "config", "restated")
w.record()
w.feed.progress(now())
w.cluster.record("a", w.feed.take())
key = {name: value for name, value in w.rows("leaf-0", "acl")[0].items() if name != "action"}
answer = w.cluster.ask(
    "a",
    "explain",
    device="leaf-0",
    relation="acl",
    key=json.dumps(key),
    at=iso(before if CONTROL else during),
)
right = not answer["complete"] or bool(answer.get("current"))
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: the cited line is long gone; complete {answer['complete']}, lagging {answer['lagging']}, has current {bool(answer.get('current'))}",
)
