#!/usr/bin/env python3
"""While a loss's cause is in flight, `why` about a young window also says `expired`.

Exits 1 while the bug is there, 0 once it is gone, and 2 if it could not set up.
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from checks.promises.checkers.history import reasons
from checks.promises.clients.probes import why
from checks.promises.frames.quiet import Book, ask, need, progress
from checks.promises.machines.cluster import Cluster
from checks.promises.machines.network import Loopback
from checks.promises.record import SECOND, Record, now
from checks.promises.truth.fabric import APP
from checks.promises.truth.script import Script
from checks.promises.truth.timetable import CONTROLLER, QUICK, Timetable


def missing(cluster):
    script, book = Script(), Book(cluster)
    timetable = Timetable(script, now(), now() + 300 * SECOND)

    def send(until, app_until):
        for device, stream in script.streams.items():
            t = app_until if device == APP else until
            book.save([*(e.line for e in stream if e.t < t), progress(device, t)])

    def swept():
        send(t := now() | 1, t)
        return ask(cluster, "a", "export", device=CONTROLLER).get("incomplete") == "expired"

    need(swept, "a sweep", 120)
    loss = next(e for e in timetable.episodes if QUICK in e.pairs and e.began > now() + SECOND)
    until = loss.began + 600_001
    need(lambda: now() > until + 3.2 * SECOND, "a window that cannot end before the loss")
    send(until, loss.began - 10_001)
    answer = ask(cluster, "a", "why", **why(QUICK, until - 100_000, until)[1])
    need(lambda: "in_flight" in reasons(answer), "a cause in flight", 0)
    return answer["missing"]


with tempfile.TemporaryDirectory() as name:
    ages = {f"{tier}.age": "12s" for tier in ("changes", "counts", "packets")}
    record = Record(Path(name) / "record.jsonl")
    cluster = Cluster(Path(name), Loopback(), record, "a", ages, managed=False)
    try:
        said = missing(cluster.up())
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    finally:
        cluster.stop("a")
print(said)
sys.exit(any(entry["reason"] == "expired" for entry in said))
