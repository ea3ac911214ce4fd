#!/usr/bin/env python3
# Trigger: after a backup, a switch records a deny. The cluster is lost and restored. The switch's JSON writer goes on sending progress lines,
#   which are refused. Its feed is sent again "in any number of requests" (docs/backup.md), here two. A progress line comes between them.
# Expected: that line is refused too, since it passes over the deny (P94), and the rest of the feed is taken.
# Got: once a request has repeated the backup's last record, every progress line is believed. The deny is then refused for good,
#   and `why` gives a complete `no_fault` during the outage.
# --control: no progress line comes between the two requests.
from index_lib import Book, S, brief, chain, now
from index_lib import iso as stamp
from operator_lib import *


def post(cluster, lines):
    body = "\n".join(map(json.dumps, lines)).encode()

    def final(reply):
        return (
            reply if reply[0] == 200 or (reply[0] == 422 and reply[1]["refusal"]["bad"]) else None
        )

    status, reply = wait_for(lambda: final(cluster.call("a", "/v1/records", body)), 10) or (
        503,
        None,
    )
    return (
        "taken"
        if status == 200
        else "refused (%s)" % (reply["refusal"]["reason"][:90] if reply else "put off")
    )


def main():
    book, start = Book(), now() - 60 * S
    prefix = chain(book, 0, start)
    book.mark(start + 10 * S)
    first = book.take()
    source = Cluster("source", "a").up()
    source.record(first)
    source.fw("backup", WORK + "/backup")
    denied = now()
    book.add(
        "mid-0",
        denied,
        "insert",
        "acl",
        {"name": "f", "priority": 10, "src": "0.0.0.0/0", "dst": prefix, "port": 0},
        {"action": "deny"},
        source={"file": "acl.conf", "line": 1},
    )
    book.mark(denied + 1)
    second = book.take()
    source.record(second)
    source.down()

    cluster = Cluster("restored")
    for name in "abc":
        fw("restore", WORK + "/backup", "--cluster", cluster.host(name))
    cluster.up().ready()

    def heartbeat():
        return post(cluster, book.mark(now()) or book.take())

    say("a progress line before the feed:", heartbeat())
    cluster.record(first)
    if not CONTROL:
        say("a progress line between its requests:", heartbeat())
    rest = post(cluster, second)
    until = now()
    say("a progress line after the feed:", heartbeat())
    status, answer = cluster.call(
        "b", "/v1/why", src=1, dst=2, since=stamp(denied + S), until=stamp(until)
    )
    return (
        status == 200 and answer["complete"] and answer["verdict"] != "cause",
        "the request with the deny was %s, and `why` says %s"
        % (rest, brief(dict(answer, status=status))),
    )


run(main)
