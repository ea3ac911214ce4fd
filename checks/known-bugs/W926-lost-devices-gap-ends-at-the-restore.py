#!/usr/bin/env python3
# Trigger: a monitor first records after a backup. The cluster is lost and restored. The other writers send their feed again.
#   The monitor is brought back 6 s later, as a new incarnation, as docs/backup.md says. What it saw meanwhile is recorded nowhere.
# Expected: the time until its return is a gap, as for a device that the backup has (P151, P51, P14).
# Got: its gap ends at the moment of the restore. For the time from then to its return, `changes` is complete and empty,
#   though the link that it restates as down went down in that time.
# --control: the monitor is in the backup.
from index_lib import Book, S, chain, now
from index_lib import iso as stamp
from operator_lib import *


def main():
    book, feed = Book(), []
    chain(book, 0, now() - 60 * S)
    source = Cluster("source", "a").up()

    def save():
        book.mark(now())
        feed.extend(book.lines)
        source.record(book.take())

    def start_monitor():
        book.fact("inventory", now(), "monitor", {"device": "monitor"})
        book.add("monitor", now(), "restated")
        save()

    start_monitor() if CONTROL else save()
    source.fw("backup", WORK + "/backup")
    save() if CONTROL else start_monitor()
    source.down()
    cluster = Cluster("restored", "a")
    fw("restore", WORK + "/backup", "--cluster", cluster.host("a"))
    cluster.up().record([line for line in feed if line["device"] != "monitor"])
    window = {"since": stamp(now()), "until": stamp(now() + 2 * S)}  # the link goes down here
    time.sleep(6)
    book.mark(now(), set(book.incarnation) - {"monitor"})
    cluster.record(book.take())
    say(
        "before its return, `changes` lacks",
        cluster.call("a", "/v1/changes", **window)[1]["missing"],
    )
    book.restart("monitor")
    book.add(
        "monitor",
        now(),
        "insert",
        "link_down",
        {"a": "dst-0", "b": "mid-0"},
        {},
        source={"event": "link_down", "devices": ["dst-0", "mid-0"]},
    )
    book.add("monitor", now(), "restated")
    book.mark(now())
    cluster.record(book.take())
    changes = cluster.call("a", "/v1/changes", **window)[1]
    why = cluster.call("a", "/v1/why", src=1, dst=2, **window)[1]
    return (
        changes["complete"],
        "for the time before the monitor's return, `changes` lists %d and lacks %s; `why` says %s and lacks %s"
        % (len(changes["records"]), changes["missing"], why["verdict"], why["missing"]),
    )


run(main)
