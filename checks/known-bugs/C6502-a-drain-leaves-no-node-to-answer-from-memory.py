#!/usr/bin/env python3
"""A slow node is drained under load. docs/operations.md: "Recording and questions go on throughout".

Five nodes answer 150 questions a second. Node e is stopped and continued in short turns, which the cluster bears.
Then e is drained, and gets slower still once shards are being handed over, which keeps the handovers open (C6844).
A node with any shard in a handover stops telling of all its devices. So every question reads the store, and many are refused.
The control leaves out the drain. It needs 8 cores and 12 GiB, and takes three and a half minutes.
"""

import time
from collections import Counter

from moves_lib import (
    CONTROL,
    Cluster,
    Run,
    SetupFailed,
    Watch,
    busy_fabric,
    handovers,
    judge_load,
    run,
    say,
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
    if not CONTROL:
        cluster.fw("node", "drain", "e", "--no-wait")
        # The first to move have no packets, and are done at once.
        load.until(load.second() + 3)
        while (
            sum(
                count >= 3
                for count in Counter(shard["move"]["to"] for shard in handovers(cluster)).values()
            )
            < 3
        ):
            if load.second() > END - 25:
                raise SetupFailed("three nodes never had handovers at once")
            time.sleep(0.05)
        say(f"handovers are open at {load.second():.0f} s")
    turns[:] = 0.4, 0.08
    load.until(END - 3)
    moves = f"{cluster.nodes().get('e', {}).get('shards')} shards left on e, {len(handovers(cluster))} in a handover"
    faults = judge_load(cluster, load, watch, SLOW - 2, DRAIN)
    return bool(faults), (
        "; ".join(faults) or "every question was answered, and no acknowledged record is missing"
    ) + f" ({moves})"


run(main)
