#!/usr/bin/env python3
# Trigger: no fault. A record that stays cites a route by key, and questions resolve it although the address is spelled another way:
#   "other": the router always writes 10.0.3.1/32, and the citing device 10.0.3.1;
#   "mixed": the router wrote 2001:DB8:0::/32 at first and 2001:db8::/32 later, and the citation has the first spelling.
#   The route is edited a few times, minutes apart. Then retention sweeps.
# Expected (P35, P148, P10): the cause of a kept record stays, and `explain` gives the same answer.
# Got: the cause is removed. The first answer turns incomplete, and the second is complete with an older version and an innocent line.
# Exits 1 while the bug is there, 0 once it is gone, 2 if the set-up failed. With --control all use one spelling.
from records_lib import *

cluster, feed, start = Cluster("a", age="10s"), Feed(), now() - 3600 * 10**6


def at(second):
    return start + second * 10**6


def key(dst):
    return {"table": "main", "dst": dst, "name": "static"}


CASES = {
    "other": ("10.0.3.1/32", "10.0.3.1/32", "10.0.3.1"),
    "mixed": ("2001:DB8:0::/32", "2001:db8::/32", "2001:DB8:0::/32"),
}
entries = {}
for case, (first, later, cited) in CASES.items():
    for line in range(10, 15):
        cause = feed.put(
            at(100 * line),
            f"repo-{case}",
            "line",
            {"n": line},
            {},
            source={"file": "routes.conf", "line": line},
        )
        dst = cited if CONTROL else first if line == 10 else later
        feed.put(
            at(100 * line + 1),
            f"border-{case}",
            "route",
            key(dst),
            {"action": "next", "via": f"isp-{line}"},
            op="derive",
            rule="static",
            causes=[cause],
        )
    cause = {"device": f"border-{case}", "relation": "route", "key": key(cited)}
    entries[case] = feed.put(
        at(1150),
        f"leaf-{case}",
        "route",
        key(cited),
        {"action": "next", "via": "border"},
        op="derive",
        rule="learn",
        causes=[cause],
    )
feed.progress(at(2000))
cluster.record("a", feed.take())


def explain(case):
    answer = cluster.ask("a", "explain", id=entries[case])
    lines = [
        vertex["source"]["line"]
        for vertex in answer["vertices"]
        if isinstance(vertex.get("source"), dict)
    ]
    return "complete" if answer["complete"] else answer["missing"][0]["reason"], lines


before = {case: explain(case) for case in entries}
print("before:", before)
assert all(answer == ("complete", [11]) for answer in before.values())
wait_for(lambda: all(cluster.export("a", f"border-{case}")[1] for case in entries), 90, "a sweep")
time.sleep(3)
after = {case: explain(case) for case in entries}
if after != before:
    finish(
        1,
        f"BUG: the kept entries came from routes.conf:11, but after the sweep `explain` gives {after}",
    )
finish(0, "ok: the causes have stayed")
