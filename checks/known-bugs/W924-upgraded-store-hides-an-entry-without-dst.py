#!/usr/bin/env python3
# Trigger: under release 0.1.0, a switch with 300 filters records a deny that has no `dst`, and then 2,500 more records.
#   The node is upgraded. Needs $FABRICWISE_285E041.
# Expected: as for the same records on today's release, the answer is incomplete and names the entry (P144, P20, P56).
# Got: a complete `no_fault`, for good. The index runs that 0.1.0 sealed have no posting that finds the entry, and are never rebuilt.
# --control: today's release records them.
from index_lib import Book, S, brief, chain, now
from index_lib import iso as stamp
from operator_lib import *


def main():
    book, start = Book(), now() - 100 * S
    chain(book, 0, start)
    key = {"name": "all", "priority": 10, "src": "0.0.0.0/0", "port": 0}
    for number in range(300):
        other = dict(
            key,
            name=f"other-{number}",
            src=f"172.16.{number % 250}.0/24",
            dst=f"172.17.{number % 250}.0/24",
        )
        book.fact("mid-0", start, "acl", other, {"action": "deny"})
    book.add(
        "mid-0",
        start + 10 * S,
        "insert",
        "acl",
        key,
        {"action": "deny"},
        source={"file": "acl.conf", "line": 1},
    )
    for number in range(2500):
        book.fact("mid-0", start + 11 * S, "note", {"number": number})
    book.mark(start + 50 * S)
    cluster = Cluster("prod", "a", root=ROOT if CONTROL else release("285e041"))
    cluster.start("a")
    cluster.ready().record(book.take())
    cluster.call("a", "/v1/seal", b"")
    cluster.down(signal.SIGTERM)
    status, answer = cluster.up(ROOT).call(
        "a", "/v1/why", src=1, dst=2, since=stamp(start + 20 * S), until=stamp(start + 40 * S)
    )
    if status != 200:
        raise SetupFailed(str(answer))
    return answer["verdict"] == "no_fault", "today's node says " + brief(
        dict(answer, status=status)
    )


run(main)
