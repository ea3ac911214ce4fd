#!/usr/bin/env python3
# Trigger: L30's snapshot, which a's anchor notices. Then a file whose line 2 was edited is recorded again.
# Expected (P6, P91): it is put off or refused.
# Got: it is acknowledged, and once b is back the nodes show two contents for one id.
# Control: a is not rolled back.
from snapshot_lib import *


def check():
    cluster, first = rolled_back()
    done = record(cluster, [first, line(2, "edited")])
    cluster.serve("b")
    until(lambda: cluster.get("/v1/status", "b")[0] == 200, 90, "b")
    time.sleep(10)
    shown = {
        node: [
            text
            for text in ("original", "edited")
            if text in json.dumps(cluster.get("/v1/tuples", node, device="app", relation="note")[1])
        ]
        for node in "abc"
    }
    return (
        done.returncode == 0,
        f"`record` of the edited file exited {done.returncode}; record 2 is {shown}",
    )


main(check)
