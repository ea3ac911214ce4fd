#!/usr/bin/env python3
# Trigger: Ann's line denies 10.0.0.0/16. A switch gets an entry for each rack in it, which cites the line by key. Two seconds later Bob
#   narrows the line to one of those racks. All records are stamped by one clock. In the control Bob comes four seconds later.
# Expected: `explain` of that rack's entry gives Ann's version, or is incomplete (P10, P131), and a complete answer never changes (P20).
# Got: complete with Ann's version before Bob's edit; afterwards complete with Bob's alone, which is two seconds younger than the entry.
from records_lib import *

cluster, feed, start, second = Cluster("a"), Feed(), now() - 600 * 10**6, 10**6
line = {"device": "config", "relation": "block", "key": {"name": "old"}}


def edit(at, author, dst):
    feed.put(
        at,
        "config",
        "block",
        line["key"],
        {"dst": dst},
        source={"file": "acl.conf", "line": 7, "author": author, "revision": author},
    )


def entry(at, rack, op):
    key = {
        "name": "old",
        "priority": 100,
        "src": "0.0.0.0/0",
        "dst": f"10.0.{rack}.0/24",
        "port": 0,
    }
    return feed.put(
        at, "leaf-0", "acl", key, {"action": "deny"}, op=op, rule="per_rack", causes=[line]
    )


def explain(at):
    feed.progress(at)
    cluster.record("a", feed.take())
    answer = cluster.ask("a", "explain", id=made[0])
    return answer["complete"], [
        each["source"]["author"] for each in answer["vertices"] if each["device"] == "config"
    ]


edit(start, "ann", "10.0.0.0/16")
made = [entry(start + 10_000, rack, "derive") for rack in (1, 2)]
before = explain(start + second)
later = start + (4 if CONTROL else 2) * second
edit(later, "bob", "10.0.1.0/24")
entry(later + 10_000, 2, "underive")
after = explain(start + 60 * second)
right = all(not complete or authors == ["ann"] for complete, authors in (before, after))
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: Ann's edit made {made[0]}; (complete, authors) before Bob's edit {before}, after it {after}",
)
