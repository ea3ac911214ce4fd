#!/usr/bin/env python3
# Trigger: `record - --node a` follows an open pipe, and its credential is rotated with `credential rotate`.
# Expected (P45; security.md: "A running program uses the new one from its next connection"): it goes on.
# Got: at its next line it exits 1 with "has expired or been revoked", though its folder holds a valid credential.
# Control: the same without --node.
import json
import subprocess
import time

from clients_lib import *


def check():
    cluster, folder = Cluster(3), f"{WORK}/feeder"
    need(
        cluster.run(
            "credential",
            "issue",
            "feeder",
            "--role",
            "device",
            "--devices",
            "feed",
            "--out",
            folder,
        ).returncode
        == 0,
        "issue",
    )
    feed = start(
        [f"{ROOT}/fabricwise", "record", "-", "--cluster", folder]
        + ([] if CONTROL else ["--node", "a"]),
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
    rotated = cluster.run("credential", "rotate", "feeder", "--out", folder)
    need(rotated.returncode == 0, rotated.stderr)
    time.sleep(4)
    output = feed.communicate(line(2), timeout=90)[0]
    print(output)
    saved = len(cluster.export("feed"))
    return (
        feed.returncode != 0 or saved != 2,
        f"record exited {feed.returncode} after the rotation, and {saved} of 2 lines are saved",
    )


main(check)
