#!/usr/bin/env python3
# Trigger: another program takes every free byte of one node's disk. The other two have room, and old changes fall due.
# Expected (P17, P30, P69): the other two go on, and sweep; a read of an old record gives it, or says `expired`.
# Got: no node is swept for as long as that disk is full, since the full node cannot write sweeps.json.
# --control: the disk is not filled. --old: runs $FABRICWISE_1C5B57D.
import os
import subprocess
import sys

if not os.environ.get("FW_OWN_MOUNTS"):
    os.execvpe(
        "unshare",
        ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, "-u", *sys.argv],
        os.environ | {"FW_OWN_MOUNTS": "1"},
    )
from operator_lib import *


def main():
    cluster = Cluster(
        "prod",
        root=release("1c5b57d") if "--old" in sys.argv else ROOT,
        settings="changes.age = 20s\ncounts.age = 20s\npackets.age = 20s\n",
    )
    disk = cluster.data("c")
    os.makedirs(disk, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m,mode=700", "tmpfs", disk], check=True)
    try:
        cluster.up()
        devices, start, lines = ["tor-%d" % n for n in range(4)], time.time() - 100, []
        for device in devices:
            line = {"device": device, "incarnation": 1}
            lines += [
                dict(
                    line,
                    seq=seq,
                    time=iso(start + seq / 10),
                    op="insert",
                    relation="r",
                    key={"k": seq % 3},
                    value={"n": seq},
                )
                for seq in range(1, 301)
            ] + [dict(line, op="progress", time=iso())]
        cluster.record(lines)
        time.sleep(3)
        if not CONTROL:
            subprocess.run(
                ["dd", "if=/dev/zero", "of=" + disk + "/other-file", "bs=1M"], capture_output=True
            )
        swept = wait_for(
            lambda: (
                time.sleep(1)
                or all(
                    cluster.export(name, device)[1] == "expired"
                    for name in "ab"
                    for device in devices
                )
            ),
            90,
        )
        reads = {name: cluster.call(name, "/v1/explain", id="tor-1/1/5")[1] for name in "abc"}
        say(
            {
                name: reply.get("missing", reply) if isinstance(reply, dict) else reply
                for name, reply in reads.items()
            }
        )
        for name in "abc":
            print(
                name,
                *[
                    line[:260]
                    for line in cluster.log(name).splitlines()
                    if "postponed" in line or "Swept" in line
                ][:4],
                sep="\n  ",
            )
        return (
            not swept,
            "a and b were swept"
            if swept
            else "a and b have room, and were not swept in 90 s, at an age of 20 s",
        )
    finally:
        subprocess.run(["umount", "-l", disk])


run(main)
