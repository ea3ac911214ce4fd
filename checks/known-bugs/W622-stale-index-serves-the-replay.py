#!/usr/bin/env python3
# Trigger: in a fabric of 90 switches, line 1 denies a pair at its first switch. The link between the recorders a and c breaks, so the index of each
#   stops following the devices of the other; all three nodes still have every record. Line 2 then denies the pair at its second switch too.
#   Each node is asked about a window that begins after both lines.
# Expected: both lines are causes, on every node (P113, P114, P118, P119), or the answer is incomplete.
# Got: a node at that link names line 1 alone for some pairs, complete and confirmed, though undoing it ends nothing.
#   It replays over the tables from before the break.
# With --control the link stays whole. It needs Linux.
from index_lib import *

PAIRS = 30


def deny(book, switch, prefix, at, line):
    key = {"name": f"line-{line}", "priority": 10, "src": "0.0.0.0/0", "dst": prefix, "port": 0}
    book.add(
        switch,
        at,
        "insert",
        "acl",
        key,
        {"action": "deny"},
        source={"file": "acl.conf", "line": line},
    )


def keep_recording(seconds):
    end = time.time() + seconds
    while time.time() < end:
        book.mark(now())
        cluster.record(book.take())
        time.sleep(0.3)


with RelayedCluster("bac") as cluster:
    book, start = Book(), now() - 60 * S
    prefixes = [chain(book, number, start) for number in range(PAIRS)]
    for number, prefix in enumerate(prefixes):
        deny(book, f"src-{number}", prefix, start + 20 * S, 1)
    keep_recording(8)
    if not CONTROL:
        cluster.break_link("a", "c")
    keep_recording(3)
    for number, prefix in enumerate(prefixes):
        deny(book, f"mid-{number}", prefix, now(), 2)
    keep_recording(7)
    since = now()
    keep_recording(2)
    until = now()
    keep_recording(6)
    right, wrong = 0, []
    for number in range(PAIRS):
        keep_recording(0.01)
        for node in "abc":
            answer = cluster.get(
                node,
                "why",
                src=2 * number + 1,
                dst=2 * number + 2,
                since=iso(since),
                until=iso(until),
            )
            if answer.get("complete") and sorted(
                cause.get("line") for cause in answer["causes"]
            ) == [1, 2]:
                right += 1
            elif answer.get("complete"):
                wrong.append(
                    f"pair {number} on {node}: {brief(answer)}, confirmed {answer['confirmed']}, marked cut off {'cut_off' in answer}"
                )
if not right:
    give_up("no answer was complete and right")
print(*wrong[:4], sep="\n")
print(f"of {3 * PAIRS} answers, {right} name both lines, and {len(wrong)} are complete and do not")
sys.exit(1 if wrong else 0)
