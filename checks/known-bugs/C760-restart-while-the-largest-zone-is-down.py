#!/usr/bin/env python3
# Trigger: four nodes in three zones. The zone that has two fails. The other two nodes go on, and are then restarted one at a time,
#   with their own disks. Every shard has two of its three copies up again.
# Expected (P74, P81; operations.md: "with three or more, a whole zone can fail"): writes and questions go on.
# Got: a restarted node refuses every client with 503 until the zone returns, since it waits for most of the *nodes*.
# --control: the same, but the zone that fails is one that has a single node.
from operator_lib import *

ZONES = {"a": "east", "b": "east", "c": "west", "d": "north"}


def works(cluster, name):
    line = dict(
        device="app-%d" % time.time_ns(),
        incarnation=1,
        seq=1,
        time=iso(),
        op="insert",
        relation="r",
        key={"k": 1},
        value={},
        source="clock",
    )
    written = cluster.call(name, "/v1/records", json.dumps(line).encode(), timeout=10)[0]
    return (
        written == 200
        and cluster.call(name, "/v1/why", src=1, dst=2, until="2026-12-30T10:10:00Z")[0] == 200
    )


def main():
    cluster = Cluster("zones", ZONES, zones=ZONES).up()
    cluster.fw("record", "example/records.jsonl")
    for name in "d" if CONTROL else "ab":
        cluster.stop(name)
    time.sleep(6)
    left = list(cluster.running)[-2:]
    wait_for(lambda: all(works(cluster, name) for name in left), 30, "the other zones to go on")
    for name in left:
        cluster.stop(name, signal.SIGTERM)
        cluster.start(name)
        cluster.ready(name, probe="/live")
        wait_for(lambda: works(cluster, name), 30)
    broken = {name: cluster.call(name, "/v1/status") for name in left if not works(cluster, name)}
    return bool(
        broken
    ), f"30 s after their restarts, nodes that refuse writes or questions: {broken}"


run(main)
