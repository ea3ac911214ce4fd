#!/usr/bin/env python3
# Trigger: a feed is sent again into a restored cluster, from its start and in two requests. Between them, the nodes are restarted one at a time.
# Expected: the second request is taken: "send the feed again, in any number of requests" (docs/backup.md; P16, P32).
# Got: its first line, a progress line, is refused as bad. Only the nodes' memory knew that the feed had been sent again.
# --control: no node is restarted.
from operator_lib import *


def main():
    def line(op, **more):
        return {"device": "app", "incarnation": 1, "time": iso(), "op": op, **more}

    source = Cluster("source", "a").up()
    first = [line("insert", seq=1, relation="r", key={"k": 1}, value={}), line("progress")]
    source.record(first)
    source.fw("backup", WORK + "/backup")
    second = [
        line("progress"),
        dict(
            line("insert", seq=2, relation="r", key={"k": 2}, value={}),
            time=iso(time.time() + 0.01),
        ),
    ]
    source.record(second)
    source.down()
    cluster = Cluster("restored")
    for name in "abc":
        fw("restore", WORK + "/backup", "--cluster", cluster.host(name))
    cluster.up().ready().record(first)
    for name in "" if CONTROL else "abc":
        cluster.stop(name, signal.SIGTERM)
        cluster.start(name)
        cluster.ready()
    body = "\n".join(map(json.dumps, second)).encode()

    def final(reply):
        return (
            reply if reply[0] == 200 or (reply[0] == 422 and reply[1]["refusal"]["bad"]) else None
        )

    status, reply = wait_for(
        lambda: final(cluster.call("a", "/v1/records", body)), 30, "a final reply"
    )
    return status != 200, "the second request gets %d %s" % (status, str(reply)[:170])


run(main)
