#!/usr/bin/env python3
# Trigger: `record -` follows a pipe that is quiet while nodes d, e and f are added and a, b and c are removed.
#   The commands that do so use the same folder, so the folder knows the new nodes.
# Expected (P75: clients learn of changes by themselves while one node that their folder knows is a member; P37): it goes on.
# Got: at its next line it tries only a, b and c, and exits 1. ClusterApi never reads its folder's map again.
# Control: c stays a member.
import json
import subprocess
import time

from clients_lib import *


def check():
    cluster = Cluster(3)
    feed = start(
        [f"{ROOT}/fabricwise", "record", "-", "--cluster", cluster.folder],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )

    def line(seq):
        return (
            json.dumps(
                {
                    "device": "feed",
                    "incarnation": 1,
                    "seq": seq,
                    "time": stamp(time.time() - 1),
                    "op": "insert",
                    "relation": "r",
                    "key": {"n": seq},
                }
            )
            + "\n"
        )

    feed.stdin.write(line(1))
    feed.stdin.flush()
    until(lambda: cluster.get("/v1/export", device="feed")[0] == 200, 60, "the first line")
    for node in "def":
        cluster.ports[node] = free_port()
        added = cluster.run("node", "add", f"{node}=127.0.0.1:{cluster.ports[node]}")
        need(added.returncode == 0, added.stderr)
        cluster.serve(node)
    cluster.await_serving()
    for node in "ab" if CONTROL else "abc":
        removed = cluster.run("node", "remove", node)
        need(removed.returncode == 0, removed.stderr)
        cluster.nodes[node].kill()
    need(cluster.run("status").returncode in (0, 3), "the folder does not reach the cluster")
    output = feed.communicate(line(2), timeout=90)[0]
    print(output)
    saved = len(cluster.export("feed"))
    return (
        feed.returncode != 0 or saved != 2,
        f"record exited {feed.returncode} after the change, and {saved} of 2 lines are saved",
    )


main(check)
