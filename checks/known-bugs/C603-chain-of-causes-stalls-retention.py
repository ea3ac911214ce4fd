#!/usr/bin/env python3
# Trigger: no fault. One app derives each version of a tuple from the version before, 100,000 times (one a second for 28 hours).
#   1,000 other devices have old versions that nothing cites. `changes.age` is 10 s.
# Expected (P69; storage.md, Retention): what has expired is removed, as it is within a second if all versions cite the first.
# Got: the mark takes one round of calls for each link of the chain, in every sweep, and until it ends nothing on any device is removed.
# Exits 1 while the bug is there, 0 once it is gone, 2 if the set-up failed. With --control each version cites the first.
from records_lib import *

VERSIONS, LIMIT = 100_000, 150
cluster, feed, start = Cluster("a", age="10s"), Feed(), now() - 2 * VERSIONS * 10**6
first = last = feed.put(start, "app", "epoch", {"name": "x"}, {"n": 0})
for n in range(1, VERSIONS):
    last = feed.put(
        start + n * 10**6,
        "app",
        "epoch",
        {"name": "x"},
        {"n": n},
        op="derive",
        rule="next",
        causes=[first if CONTROL else last],
    )
for device in range(1000):
    for n in range(10):
        feed.put(start + n, f"tor-{device}", "level", {"name": "x"}, {"n": n})
feed.progress(now())
lines = feed.take()
for at in range(0, len(lines), 40_000):
    cluster.record("a", lines[at : at + 40_000])
began = time.time()
if wait_for(lambda: cluster.export("a", "tor-999")[1] == "expired", LIMIT):
    finish(0, f"ok: the old versions went after {time.time() - began:.0f} s")
finish(1, f"BUG: with an age of 10 s, nothing has been swept on any device after {LIMIT} s")
