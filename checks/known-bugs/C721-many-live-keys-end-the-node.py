#!/usr/bin/env python3
# Trigger: one device records small tuples with ever new keys through the agent, up to 30 million, into a node with 256 MiB of heap.
#   No fault, and no question. With --control it records as many, round 100,000 keys.
# Expected: the node takes them, slows or refuses, and stays alive (P15, P31). limits.md has no limit on a device's keys.
# Got: it ends with OutOfMemoryError, and again after each start, with no load: StateIndex.writeLiveSet holds every live key on the heap.
from overload_lib import *

cluster = Cluster("a", "256m")
load = Load(cluster)
load.set("app", 1, 400_000, keys=100_000 if CONTROL else 0)
deadline = time.time() + 150
while time.time() < deadline and load.last["acked"] < 30_000_000 and not cluster.dead():
    time.sleep(0.5)
load.process.kill()
acked = load.last["acked"]
assert acked > 100_000, "next to nothing was recorded"
if not cluster.dead():
    time.sleep(10)
if not cluster.dead():
    assert cluster.all_ready(30), "the node is not ready"
    end(0, f"the node is alive and ready after {acked:,} records")
assert "OutOfMemoryError" in cluster.log("a"), cluster.log("a")
again = 0
for _ in range(3):
    cluster.start("a")
    try:
        cluster.nodes["a"].wait(25)
        again += 1
    except subprocess.TimeoutExpired:
        break
end(
    1,
    f"the node ran out of heap after {acked:,} acknowledged records, and ended again after {again} of 3 starts with no load",
)
