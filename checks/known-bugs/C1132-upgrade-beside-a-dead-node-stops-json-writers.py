#!/usr/bin/env python3
# Trigger: three nodes of 1c5b57d. c is down. a is stopped cleanly, and started on this release. No machine boots.
# Expected (P156, P81): a votes again after a second, and writes and questions go on.
# Got: a says that its machine has booted. JSON writers are put off until c is back, even if they repeat their last record as the changelog says.
# --control: a is started on 1c5b57d again.
from operator_lib import *


def main():
    def line(seq):
        return dict(
            device="app",
            incarnation=1,
            seq=seq,
            time=iso(),
            op="insert",
            relation="note",
            key={"n": seq},
            value={},
        )

    old = release("1c5b57d")
    cluster, first = Cluster("prod", root=old).up().ready(), line(1)
    cluster.record([first])
    time.sleep(2)
    cluster.stop("c")
    time.sleep(3)
    cluster.stop("a", signal.SIGTERM)
    cluster.start("a", old if CONTROL else ROOT)
    cluster.ready("a", probe="/serving")
    body, replies = "\n".join(map(json.dumps, [first, line(2)])).encode(), []
    taken = wait_for(
        lambda: replies.append(cluster.call("a", "/v1/records", body)) or replies[-1][0] == 200, 40
    )
    return not taken, "record 2, behind record 1: %s" % (replies[-1],)


run(main)
