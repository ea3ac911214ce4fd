#!/usr/bin/env python3
# Trigger: L30's snapshot, which a's anchor notices. The only writer, whose record 2 was acknowledged, sends record 3.
# Expected (P16, P91): it is put off until b returns.
# Got: it is refused as bad: "the next record of app/1 must be seq 2".
# Control: a is not rolled back.
from snapshot_lib import *


def check():
    cluster, _ = rolled_back()
    done = record(cluster, [line(3, "third")])
    return (
        done.returncode == 2,
        f"`record` exited {done.returncode}: {' '.join(done.stderr.split())}",
    )


main(check)
