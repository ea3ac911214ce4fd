#!/usr/bin/env python3
"""A node is drained because it is slow, and the drain all but stops, on a cluster with idle cores.

Node e is stopped and continued in short turns. The other four acknowledge writes without it, and hold two copies of all that must move.
But the greatest delay of any node sets the pace of every copy of packets, down to 64 KiB a second. The drain has a minute.
The control drains the same node at its full speed. It takes two and a half minutes.
"""

import time

from moves_lib import CONTROL, Cluster, Run, broken_promises, busy_fabric, run, say, slow_down

DRAIN, END = 40, 100


def main():
    cluster = Cluster("abcde")
    load = Run(cluster, busy_fabric(END, questions=9, changes=3_000))
    load.until(DRAIN - 5)
    if not CONTROL:
        slow_down(cluster.running["e"], 0.4, 0.08, END - DRAIN + 5)
    load.until(DRAIN)
    cluster.fw("node", "drain", "e", "--no-wait")
    left = 153
    while left and load.second() < END - 3:
        time.sleep(2)
        left, took = cluster.nodes().get("e", {"shards": left})["shards"], load.second() - DRAIN
    report = load.report()
    say(
        report["questions"],
        "acknowledgements",
        report["ack_ms"],
        "checks",
        report["promise_checks"],
    )
    faults = broken_promises(report, "durable", "no_silent_loss")[:2] + cluster.errors()[:1]
    faults += [f"{report['recorded_share']:.1%} recorded"] if report["recorded_share"] < 1 else []
    return bool(left or faults), f"{153 - left} of 153 shards moved in {took:.0f} s; " + (
        "; ".join(faults) or "no acknowledged record is missing"
    )


run(main)
