#!/usr/bin/env python3
"""A slow node is drained under load. docs/operations.md: "Recording and questions go on throughout".

Five nodes answer 150 questions a second. Node e is stopped and continued in short turns, which the cluster bears.
Then e is drained, and gets slower still.
The nodes go on answering from memory, but on full cores many questions are still refused.
The control leaves out the drain. It needs 8 cores and 12 GiB, and takes three and a half minutes.
"""

from moves_lib import (
    CONTROL,
    Cluster,
    Run,
    Watch,
    busy_fabric,
    handovers,
    judge_load,
    run,
    slow_down,
)

SLOW, DRAIN, END = 72, 80, 135


def main():
    cluster = Cluster("abcde")
    load = Run(cluster, busy_fabric(END, questions=150))
    watch = Watch(cluster, load)
    load.until(SLOW)
    turns = slow_down(cluster.running["e"], 0.25, 0.1, END - SLOW)
    load.until(DRAIN)
    before = cluster.nodes()["e"]["shards"]
    if not CONTROL:
        cluster.fw("node", "drain", "e", "--no-wait")
    turns[:] = 0.4, 0.08
    load.until(END - 3)
    left = cluster.nodes().get("e", {}).get("shards", 0)
    moves = f"{left} shards left on e, {len(handovers(cluster))} in a handover"
    faults = judge_load(cluster, load, watch, SLOW - 2, DRAIN)
    if not CONTROL and left >= before:
        faults.append("the drain moved no shard")
    return bool(faults), (
        "; ".join(faults) or "every question was answered, and no acknowledged record is missing"
    ) + f" ({moves})"


run(main)
