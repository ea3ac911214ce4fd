"""Counts that are old enough to be archived, read second by second from each node after each fault.

If FABRICWISE_EARLIER names an earlier release's command, the nodes begin on that release.
"""

import os
import shutil
import signal
import time
from collections.abc import Sequence
from typing import Any

from ..clients.program import Program
from ..frames.quiet import Book, Part, ask, in_parts, need, progress
from ..frames.run import Run
from ..machines.cluster import Cluster
from ..record import SECOND, iso, micros, now, wait_for
from .indexed import cut_off, emptied, killed, paused
from .restores import back_up, restored
from .store import seal

NODES = "abc"
RACKS, ASKED_RACKS = 40, (2, 23)
ROUNDS, SECONDS = 7, 550  # a round is longer than an archive, and fits one answer
ROUND = SECONDS * SECOND
ARCHIVING_SECONDS = 6


def sent(second: int, rack: int) -> int:
    """As Program.pattern counts."""
    return second * rack % 97


class Counts:
    def __init__(self, part: Part, cluster: Cluster) -> None:
        self.part, self.book = part, Book(cluster)
        self.since = self.until = now() // SECOND * SECOND - ROUNDS * ROUND - 60 * SECOND
        t = self.since - SECOND
        racks = [
            self.book.line(
                "inventory",
                t,
                {"rack": rack, "prefix": f"10.0.{rack}.0/24"},
                {"switch": f"tor-{rack}"},
                "rack",
                source="inventory",
            )
            for rack in (1, *ASKED_RACKS)
        ]
        self.book.save([*racks, progress("inventory", now())])
        tors = [line["value"]["switch"] for line in racks]
        self.program = Program(part, cluster.admin, *tors, start=t)

    def write_a_round(self) -> None:
        since, self.until = self.until, self.until + ROUND
        self.program.do("pattern", "tor-1", since=since, until=self.until, racks=RACKS)
        self.program.do("advance", time=self.until)
        need(lambda: self.program.do("flush"), "a flush")
        self.book.save(self.book.spread(f"round-{since}"))

    def wrong_spans(self, cluster: Cluster, node: str, rack: int, since: int) -> list[Any] | None:
        """None if the answer is incomplete."""
        until = min(since + ROUND, self.until - 2 * SECOND)
        window = {"since": iso(since), "until": iso(until)}
        answer = ask(cluster, node, "traffic", src=1, dst=rack, **window)
        if not answer.get("complete"):
            return None
        unseen, wrong = {s for s in range(since // SECOND, until // SECOND) if sent(s, rack)}, []
        for span in answer["spans"]:
            seconds = range(micros(span["from"]) // SECOND, -(-micros(span["to"]) // SECOND))
            unseen -= set(seconds)
            if span["sent"] != sum(sent(second, rack) for second in seconds):
                wrong.append(span)
        return wrong + sorted(unseen)

    def examine(self, cluster: Cluster, nodes: Sequence[str], words: str) -> None:
        unanswered = [
            (node, rack, since)
            for node in nodes
            for since in range(self.since, self.until, ROUND)
            for rack in ASKED_RACKS
        ]

        def ask_the_rest() -> bool:
            for question in list(unanswered):
                if (wrong := self.wrong_spans(cluster, *question)) is not None:
                    unanswered.remove(question)
                    self.part.fact("P68", f"wrong counts {words} ({question})", [], wrong[:3])
            return not unanswered

        wait_for(ask_the_rest, 60)
        self.part.fact("P31", f"counts that stay incomplete {words}", [], unanswered)


def through_faults(part: Part) -> None:
    cluster = part.deploy(NODES)
    if earlier := os.environ.get("FABRICWISE_EARLIER"):
        cluster.commands = dict.fromkeys(NODES, earlier)
    counts = Counts(part, cluster.up())
    counts.write_a_round()
    for node in NODES:
        cluster.stop(node, how=signal.SIGTERM if node == "a" else signal.SIGKILL)
        shutil.copytree(cluster.data(node), part.folder / f"copy-{node}")
        cluster.commands.pop(node, None)
        if node == "b":
            counts.write_a_round()
        cluster.up(node)
        counts.examine(cluster, NODES, f"after the restart of {node}")

    for fault, node in zip((paused, cut_off, killed, emptied), "abca", strict=True):
        with fault(cluster, node):
            counts.write_a_round()
            time.sleep(ARCHIVING_SECONDS)
            counts.examine(cluster, NODES.replace(node, ""), f"while one is {fault.__name__}")
        counts.examine(cluster, node, f"on one that was {fault.__name__}")
        need(cluster.well, "all nodes")
        seal(cluster)  # so that a restart finds archives on disk, and not just the journal

    with killed(cluster, "b"):
        counts.examine(cluster, "ac", "beside a refilled node")
        shutil.rmtree(cluster.data("b"))
        (part.folder / "copy-b").rename(cluster.data("b"))
    counts.examine(cluster, "b", "on an old disk")
    need(cluster.well, "all nodes")

    counts.write_a_round()
    cluster.stop(*NODES)
    counts.examine(cluster.up(), NODES, "after all were killed")
    counts.book.audit(["P1", "P2", "P3"], "every node has the changes beside the counts")

    backup = back_up(part, cluster)
    cluster.stop(*NODES)
    counts.book.cluster = copy = restored(part, backup, "x").up()
    counts.examine(copy, "x", "after a restore")
    counts.book.audit("P40", "a restored node has the changes beside the counts")


def archives(run: Run) -> None:
    in_parts(run, through_faults)
