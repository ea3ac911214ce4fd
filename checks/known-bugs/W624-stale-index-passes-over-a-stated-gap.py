#!/usr/bin/env python3
# Trigger: in a fabric of 90 switches the link between the recorders a and c breaks, and all three still get every record. Each middle
#   switch's writer then finds that it had missed changes, and records a gap over an earlier span. Ten seconds later each node is asked about it.
# Expected: every node's answer is incomplete, and names the switch and the gap (P11, P23, P113, P114).
# Got: a node at that link gives a complete `no_fault` for the switches whose home is the other, for as long as the link is broken.
#   `trace` on the same node sees the gap.
# With --control the link stays whole. It needs Linux.
from index_lib import *

PAIRS = 30


def keep_recording(seconds):
    end = time.time() + seconds
    while time.time() < end:
        book.mark(now())
        cluster.record(book.take())
        time.sleep(0.3)


with RelayedCluster("bac") as cluster:
    book, start = Book(), now() - 100 * S
    for number in range(PAIRS):
        chain(book, number, start)
    keep_recording(8)
    if not CONTROL:
        cluster.break_link("a", "c")
    keep_recording(3)
    for number in range(PAIRS):
        gap = {
            "stream": "state",
            "from": iso(start + 30 * S),
            "to": iso(now()),
            "reason": "the feed had stopped",
        }
        book.add(f"mid-{number}", now(), "gap", value=gap)
    keep_recording(10)
    right, wrong = 0, []
    for number in range(PAIRS):
        for node in "abc":
            pair = dict(src=2 * number + 1, dst=2 * number + 2)
            answer = cluster.get(
                node, "why", **pair, since=iso(start + 40 * S), until=iso(start + 60 * S)
            )
            if answer.get("complete"):
                traced = cluster.get(node, "trace", **pair, at=iso(start + 60 * S))
                wrong.append(
                    f"pair {number} on {node}: {brief(answer)}; its trace lacks {traced.get('missing')}"
                )
            elif {"device": f"mid-{number}", "reason": "gap"} in answer.get("missing", []):
                right += 1
if not right:
    give_up("no answer named the gap")
print(*wrong[:4], sep="\n")
print(
    f"of {3 * PAIRS} answers about a time inside a recorded gap, {right} name the gap, and {len(wrong)} are complete"
)
sys.exit(1 if wrong else 0)
