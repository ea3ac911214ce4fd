#!/usr/bin/env python3
# Trigger: in a rolling upgrade from 1c5b57d, a caller pages GET /v1/export by passing `next` as `from`. Its first page comes from the
#   upgraded node, and the second from one that is not yet upgraded. Needs $FABRICWISE_1C5B57D.
# Expected: the second page, as before; pages may come from any node.
# Got: 400, "'from' must be a record of tor-1", since `next` is now tor-1@TIME/1/N.
# --control: no node is upgraded.
from operator_lib import *


def main():
    cluster = Cluster("prod", root=release("1c5b57d")).up()
    start, line = time.time() - 100, {"device": "tor-1", "incarnation": 1}
    cluster.record(
        [
            dict(
                line,
                seq=seq,
                time=iso(start + seq / 1000),
                op="insert",
                relation="r",
                key={"k": seq},
                value={},
            )
            for seq in range(1, 12001)
        ]
    )
    if not CONTROL:
        cluster.stop("a", signal.SIGTERM)
        cluster.start("a", ROOT)
        cluster.ready(["a"], probe="/serving")

    def page(name, **query):
        return wait_for(
            lambda: (
                (got := cluster.call(name, "/v1/export", device="tor-1", **query))[0] in (200, 400)
                and got
            ),
            120,
            "a page",
        )

    cursor = page("a")[1]["next"]
    status, reply = page("b", **{"from": cursor})
    return status != 200, "b answers a's cursor %s with %s %s" % (
        cursor,
        status,
        reply if status != 200 else "",
    )


run(main)
