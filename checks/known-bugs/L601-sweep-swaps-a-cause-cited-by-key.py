#!/usr/bin/env python3
# Trigger: no fault. A switch cites an app's tuple by key. The tuple is edited twice within 3 s:
#   "late": the switch follows each edit 0.7 s later, so its first entry is dated after the second edit (all clocks are right);
#   "skew": its clock is 0.2 s slow, and the second edit, which takes the first back, never reaches it.
#   `explain` of the first entry rightly gives the first edit and its config line. Then retention sweeps; the entry itself stays.
# Expected (P10, P20, P35, P148): the same cause afterwards, or at least an incomplete answer.
# Got: the sweep removes the true cause, and `explain` is complete with another version and an innocent config line.
# Exits 1 while the bug is there, 0 once it is gone, 2 if the set-up failed. --control keeps the default ages, so nothing is swept.
from records_lib import *

cluster, feed, start = Cluster("a", age=None if CONTROL else "10s"), Feed(), now() - 3600 * 10**6


def at(second):
    return start + int(second * 1e6)


KEY, entries = {"name": "tenant"}, {}


def edit(second, case, line, action):
    cause = feed.put(
        at(second - 0.01),
        f"repo-{case}",
        "line",
        {"n": line},
        {"action": action},
        source={"file": "acl.conf", "line": line},
    )
    feed.put(
        at(second),
        f"app-{case}",
        "wanted",
        KEY,
        {"action": action},
        op="derive",
        rule="want",
        causes=[cause],
    )


def follow(second, case, action):
    cause = {"device": f"app-{case}", "relation": "wanted", "key": KEY}
    return feed.put(
        at(second),
        f"tor-{case}",
        "filter",
        KEY,
        {"action": action},
        op="derive",
        rule="place",
        causes=[cause],
    )


for case, lag, second_edit in (("late", 0.7, "mirror"), ("skew", -0.2, "permit")):
    edit(1, case, 10, "permit")
    follow(2, case, "permit")
    edit(100, case, 11, "deny")  # the true cause
    edit(100.5, case, 12, second_edit)
    entries[case] = follow(100 + lag, case, "deny")
    if case == "late":
        follow(100.5 + lag, case, second_edit)
    for later in (2, 3, 4):  # edits for other switches
        edit(100 * later, case, 11 + later, f"rate-{later}")
feed.progress(at(1000))
cluster.record("a", feed.take())


def explain(case):
    answer = cluster.ask("a", "explain", id=entries[case])
    lines = [
        vertex["source"]["line"]
        for vertex in answer["vertices"]
        if isinstance(vertex.get("source"), dict)
    ]
    return answer["complete"], lines


before = {case: explain(case) for case in entries}
print("before:", before)
assert all(answer == (True, [11]) for answer in before.values())
if CONTROL:
    time.sleep(20)
else:
    wait_for(lambda: all(cluster.export("a", f"app-{case}")[1] for case in entries), 90, "a sweep")
    time.sleep(3)
after = {case: explain(case) for case in entries}
print("after: ", after)
wrong = {case: lines for case, (complete, lines) in after.items() if complete and lines != [11]}
if wrong:
    finish(
        1,
        f"BUG: the deny came from acl.conf:11, but after the sweep a complete `explain` gives the lines {wrong}",
    )
finish(0, "ok: no complete answer has another cause")
