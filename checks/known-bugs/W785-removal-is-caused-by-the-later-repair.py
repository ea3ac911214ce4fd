#!/usr/bin/env python3
# Trigger: a line is deleted while its repository's writer is down, so the next incarnation does not restate it. Later the switch withdraws
#   the route, citing the line by key. Two seconds after that the line is put back. One clock. In the control it is put back after four.
# Expected: `explain` of the withdrawal is incomplete, as in the control, since no record shows what it cites (P8, P10, P131).
# Got: complete, and the withdrawal's only cause is the insert that repaired it two seconds later.
from records_lib import *

cluster, feed, start, second = Cluster("a"), Feed(), now() - 600 * 10**6, 10**6
line = {"device": "config", "relation": "announce", "key": {"prefix": "10.0.1.0/24"}}


def announce(at, author):
    return feed.put(
        at,
        "config",
        "announce",
        line["key"],
        {"leaf": "leaf-1"},
        source={"file": "net.conf", "line": 2, "author": author, "revision": author},
    )


def route(at, op):
    return feed.put(
        at,
        "leaf-0",
        "route",
        {"table": "main", "dst": "10.0.1.0/24", "name": "r"},
        {"action": "next", "via": "leaf-1"},
        op=op,
        rule="place",
        causes=[line],
    )


announce(start, "ann")
route(start + 10_000, "derive")
feed.progress(start + 20 * second, "config")
feed.restart("config")
feed.line(start + 30 * second, "config", "restated")
withdrawal = route(start + 45 * second, "underive")
back = start + (49 if CONTROL else 47) * second
repair = announce(back, "bob")
route(back + 15 * second, "derive")
feed.progress(start + 120 * second)
cluster.record("a", feed.take())
answer = cluster.ask("a", "explain", id=withdrawal)
shown = [each["id"] for each in answer["vertices"] if each["id"] != withdrawal]
right = not (answer["complete"] and repair in shown)
finish(
    0 if right else 1,
    f"{'right' if right else 'WRONG'}: the repair is {repair}; explain of the earlier withdrawal: complete {answer['complete']}, ancestors {shown}",
)
