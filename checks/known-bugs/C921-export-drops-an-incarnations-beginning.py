#!/usr/bin/env python3
# Trigger: incarnations that open with a progress line, and have their first record later or never. The switch mid-0 runs with empty tables
#   for 30 s, so its pair is cut off until it is set up. A monitor with nothing to report restarts at second 50.
#   Every device is exported, and recorded into a new cluster. There is no fault and no sweep.
# Expected: the copy answers the same, or says `expired` (P49, P149).
# Got: an export has only an incarnation's last mark, so in the copy it begins with its first record, or with that mark.
#   The copy loses the outage, and has a gap on the monitor that never was.
# --control: each incarnation opens with a `restated` record.
from index_lib import *


def gist(cluster, since, until):
    answer = cluster.get(
        "a", "why", src=1, dst=2, since=iso(start + since * S), until=iso(start + until * S)
    )
    return f"{brief(answer)}, loss {(answer.get('loss') or {}).get('symptom')}"


def begin(device, at):
    book.restart(device)
    book.add(device, at, "restated") if CONTROL else book.mark(at, [device])


with Cluster("a") as source, Cluster("a") as copy:
    book, plan, start = Book(), Book(), now() - 300 * S
    chain(plan, 0, start)
    begin("mid-0", start)
    begin("monitor", start)
    book.fact("inventory", start, "monitor", {"device": "monitor"})
    for line in plan.take():
        if line["device"] == "mid-0":
            book.add(
                "mid-0",
                start + 30 * S,
                "insert",
                line["relation"],
                line["key"],
                line["value"],
                source={"file": "mid.conf", "line": line["seq"]},
            )
        else:
            book.fact(line["device"], start, line["relation"], line["key"], line["value"])
    book.mark(start + 49 * S)
    begin("monitor", start + 50 * S)
    book.mark(start + 100 * S)
    source.record(book.take())
    for device in book.incarnation:
        export = source.command("export", "--device", device)
        if export.returncode:
            give_up(export.stderr)
        copy.record([json.loads(line) for line in export.stdout.splitlines()])
    answers = [
        (window, gist(source, *window), gist(copy, *window))
        for window in [(5, 25), (5, 45), (60, 90)]
    ]
for window, old, new in answers:
    print(f"seconds {window}: the source says {old}; the copy says {new}")
differing = sum(old != new and "expired" not in new for _, old, new in answers)
print(f"{differing} of {len(answers)} answers differ in the copy")
sys.exit(1 if differing else 0)
