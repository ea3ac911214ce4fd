#!/usr/bin/env python3
# Trigger: one node of three has a shorter `changes.age` (10 s here) than the others (the default, 30 days), as while a setting is
#   being changed. History that is dated 40 days ago is loaded. All nodes are up throughout.
# Expected: "The longest age that any such node is set to counts for all", and "old history that is loaded today stays 30 days"
#   (docs/storage.md; P1, P35).
# Got: within a minute the records are swept from all three nodes. The longest age counts only for the records' dates. For
#   their stay, the shortest counts.
# --control: all three nodes have the default age.
from operator_lib import *


def main():
    cluster = Cluster("prod")
    if not CONTROL:
        with open(cluster.host("a") + "/fabricwise.conf", "a") as file:
            file.write("changes.age = 10s\ncounts.age = 10s\npackets.age = 10s\n")
    cluster.up()
    start = time.time() - 40 * 86400
    line = {"device": "tor-1", "incarnation": 1}
    cluster.record(
        [
            dict(
                line,
                seq=seq,
                time=iso(start + seq),
                op="insert",
                relation="r",
                key={"k": seq % 5},
                value={"n": seq},
            )
            for seq in range(1, 601)
        ]
        + [dict(line, time=iso(start + 1000), op="progress")]
    )

    def kept(name):
        lines, incomplete = cluster.export(name, "tor-1")
        return (
            600
            if str(incomplete).startswith("status")
            else sum(line["op"] == "insert" for line in lines)
        )

    loaded = time.time()
    if wait_for(lambda: time.sleep(1) or kept("b") < 600, 60):
        time.sleep(3)
        return True, "%d s after 600 records were acknowledged, the nodes keep %s" % (
            time.time() - loaded,
            {name: kept(name) for name in "abc"},
        )
    return False, "all 600 records are kept"


run(main)
