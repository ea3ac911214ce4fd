#!/usr/bin/env python3
# Trigger: a switch has more than eight `rewrite` entries, and one of them has no `dst` (its writer calls the field `vip`). One
#   question is asked, so that the node keeps that table in memory, and then questions about other racks.
# Expected: every answer is incomplete and names the switch as `unmodelled` (P144), as the first one is and as the saved evidence is.
# Got: after a question or two, every answer is a complete `no_fault`.
# With --control the table has only five entries.
from index_lib import *

with Cluster("a") as cluster:
    book, start = Book(), now() - 3600 * S
    leaf_spine(book, start, leaves=6, idle=0)
    for number in range(4 if CONTROL else 20):
        book.fact(
            "spine-1",
            start,
            "rewrite",
            {"name": f"vip-{number}", "dst": f"172.16.0.{number}/32"},
            {"to": "10.0.1.9/32"},
        )
    book.add(
        "spine-1",
        start + 10 * S,
        "insert",
        "rewrite",
        {"name": "odd", "vip": "10.0.0.0/16"},
        {"to": "10.0.1.9/32"},
        source={"file": "nat.conf", "line": 3},
    )
    answers = {}
    for rack in range(2, 7):
        book.mark(now())
        cluster.record(book.take())
        time.sleep(0.5)
        answers[rack] = cluster.get(
            "a", "why", src=1, dst=rack, since=iso(start + 20 * S), until=iso(start + 40 * S)
        )
        print(f"why 1 {rack}: {brief(answers[rack])}")
if any(answer["status"] != 200 for answer in answers.values()):
    give_up("a question failed")
wrong = [rack for rack, answer in answers.items() if answer["complete"]]
print(
    f"{len(wrong)} of {len(answers)} answers are complete, though their packets meet an entry that is not understood"
)
sys.exit(1 if wrong else 0)
