#!/usr/bin/env python3
# Trigger: `record -` is running. Node b is down, and node a is stopped cleanly and its machine boots.
#   The boot is what it is to the systemd unit: $RUNTIME_DIRECTORY is empty afterwards.
# Expected (P81): a votes again, so the feed's next record is saved.
# Got: it is put off until `record` gives up and exits 1. `record` repeats its last record only before a progress line.
# Control: the process restarts, and the machine does not boot. With --old, release 1c5b57d has the boot.
import os
import shutil
import subprocess
import sys
import time

import clients_lib
from clients_lib import *

RELEASE = os.environ["FABRICWISE_1C5B57D"] if "--old" in sys.argv else ROOT


class UnderSystemd(Cluster):
    def serve(self, node, root=None):
        os.makedirs(f"{WORK}/run-{node}", exist_ok=True)
        clients_lib.ENV["RUNTIME_DIRECTORY"] = f"{WORK}/run-{node}"
        super().serve(node, root)


def check():
    cluster = UnderSystemd(3, root=RELEASE)
    feed = start(
        [f"{RELEASE}/fabricwise", "record", "-", "--cluster", cluster.folder],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )

    def send(seq):
        feed.stdin.write(
            json.dumps(
                {
                    "device": "app",
                    "incarnation": 1,
                    "seq": seq,
                    "time": stamp(time.time() - 0.5),
                    "op": "insert",
                    "relation": "note",
                    "key": {"n": f"number-{seq}"},
                    "value": {},
                }
            )
            + "\n"
        )
        feed.stdin.flush()

    def is_saved(seq):
        return f"number-{seq}" in json.dumps(
            cluster.get(
                "/v1/tuples", "c", device="app", relation="note", until=stamp(time.time() - 0.2)
            )[1]
        )

    send(1)
    until(
        lambda: need(feed.poll() is None, feed.poll() and feed.stdout.read()) or is_saved(1),
        60,
        "record 1",
    )
    until(lambda: all(cluster.get("/ready", node)[0] == 200 for node in "abc"), 60, "ready")
    time.sleep(3)
    cluster.nodes["b"].kill()
    time.sleep(4)
    send(2)
    until(lambda: is_saved(2), 30, "record 2")
    time.sleep(1)
    cluster.nodes["a"].terminate()
    cluster.nodes["a"].wait()
    if not CONTROL:
        shutil.rmtree(f"{WORK}/run-a")
    cluster.serve("a")
    until(lambda: cluster.get("/v1/status", "a")[0] == 200, 120, "a to serve")
    time.sleep(8)
    send(3)
    sent = time.time()
    while time.time() < sent + 75 and feed.poll() is None and not is_saved(3):
        time.sleep(0.5)
    ended = (
        "runs" if feed.poll() is None else f"exited {feed.returncode}: {feed.stdout.read().strip()}"
    )
    return not is_saved(
        3
    ), f"after {time.time() - sent:.0f} s record 3 is saved: {is_saved(3)}; `record` {ended}"


main(check)
