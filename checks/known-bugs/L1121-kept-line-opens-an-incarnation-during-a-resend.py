#!/usr/bin/env python3
# Trigger: after the backup, a JSON writer restarts (incarnation 2) and records a deny. The cluster is lost and restored. The feed is sent
#   again in two requests, cut between the incarnations. Between them the live writer sends the bare progress line that it kept through the outage.
# Expected (P94, P151, P16; L937): that line is refused, and the rest of the feed is taken.
# Got: it is taken, and begins incarnation 2 at its own time. All that incarnation's acknowledged records are then refused as bad, for good.
# --control: the cut comes one line later, after incarnation 2's first record. The line is then refused.
from index_lib import Book, S, brief, chain, now
from index_lib import iso as stamp
from operator_lib import *


def post(cluster, lines):
    body = "\n".join(map(json.dumps, lines)).encode()

    def final(reply):
        return (
            reply if reply[0] == 200 or (reply[0] == 422 and reply[1]["refusal"]["bad"]) else None
        )

    status, reply = wait_for(lambda: final(cluster.call("a", "/v1/records", body)), 30, "a reply")
    return "taken" if status == 200 else "refused (%s)" % reply["refusal"]["reason"][:90]


def main():
    book, source = Book(), Cluster("source", "a").up()
    prefix = chain(book, 0, now())
    first = book.take()
    source.record(first)
    source.fw("backup", WORK + "/backup")
    book.restart("mid-0")
    for line in first:
        if line["device"] == "mid-0":
            book.fact("mid-0", now(), line["relation"], line["key"], line["value"])
    book.add("mid-0", now(), "restated")
    book.mark(now() + 1, ["mid-0"])
    time.sleep(1)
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
    second = book.take()
    source.record(second)
    source.down()
    time.sleep(3)
    until = now()
    book.mark(until + 1, ["mid-0", "inventory", "src-0", "dst-0"])
    marks = book.take()
    cluster = Cluster("restored", "a")
    fw("restore", WORK + "/backup", "--cluster", cluster.host("a"))
    cluster.up().ready()

    cut, kept = int(CONTROL), marks[:1]
    cluster.record(first + second[:cut])
    between, rest = post(cluster, kept), post(cluster, second[cut:])
    cluster.record(
        [line for line in first if line["device"] != "mid-0"] + second * (rest == "taken") + marks
    )
    status, answer = cluster.call(
        "a", "/v1/why", src=1, dst=2, since=stamp(denied + S), until=stamp(until)
    )
    return rest != "taken", "the kept line was %s, the rest %s, and `why` says %s" % (
        between,
        rest,
        brief(dict(answer, status=status)),
    )


run(main)
