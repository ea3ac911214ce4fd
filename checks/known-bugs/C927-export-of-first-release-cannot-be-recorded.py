#!/usr/bin/env python3
# Trigger: under release 0.1.0, a writer restarts with its clock 2 s back, so incarnation 2 begins before the last record of incarnation 1.
#   All is acknowledged. The device is exported, and the export is recorded into today's release. Needs $FABRICWISE_285E041.
# Expected: it is taken (P158, P49).
# Got: `record` exits 2 at incarnation 2's first line, so nothing later of that device can be copied.
# --control: the clock does not go back.
from operator_lib import *


def main():
    old, start = release("285e041"), time.time() - 100
    source = Cluster("old", "a", root=old)
    source.start("a")
    source.ready().record(
        [
            {
                "device": "app",
                "incarnation": number,
                "seq": 1,
                "time": iso(start + at),
                "op": "insert",
                "relation": "r",
                "key": {"k": 1},
                "value": {},
            }
            for number, at in [(1, 5), (2, 7 if CONTROL else 3)]
        ]
    )
    with open(WORK + "/app.jsonl", "w") as file:
        file.write(source.fw("export", "--device", "app", root=old)[1])
    source.down()
    code, out, err = Cluster("new", "a").up().fw("record", WORK + "/app.jsonl", check=False)
    return code != 0, "`record` exits %d: %s" % (code, " ".join((out + err).split()))


run(main)
