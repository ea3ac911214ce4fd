"""The frame of a trial: a phase under load that needs no root, and fits a machine of any speed.

It waits until it has seen each kind of reply, and makes each fault inside a run of the simulator.
"""

import json
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from ..clients.askers import Askers
from ..clients.coverage import BACK_PRESSURE, EXPIRY, Coverage
from ..clients.load import Load, Stretches
from ..clients.probes import Probes, repair_questions
from ..clients.workload import Workload
from ..clients.writers import rivals
from ..machines.cluster import SHORT_LIVED, Nodes
from ..record import RECOVERY_SECONDS, SECOND, Json, background, now, wait_for
from ..truth.timetable import Timetable
from .quiet import Book

AFTERMATH = 2 * SECOND  # clients feel a node's return for a moment, too
FLOODERS_PER_NODE = 16  # a node takes 4 loads at once, and lets 8 wait
JVM = "-Xmx2g"
QUICK_JVM = f"-Xmx1g {SHORT_LIVED} -XX:ActiveProcessorCount=2"
TRIAL_SECONDS, QUICK_SECONDS = 900, 1800  # the longest that one may take


class Trial:
    def __init__(
        self,
        cluster: Nodes,
        seed: int,
        load: Load | None,
        age: int = 0,
        quick: bool = False,
        longest: int = TRIAL_SECONDS,
    ) -> None:
        self.cluster, self.record, self.quick = cluster, cluster.record, quick
        self.coverage, self.flooded = Coverage(), Book(cluster)
        self.offered: dict[str, list[Json]] = {}  # by each flooder, and not yet taken
        cluster.client.timeout = 15  # so that a paused node answers what it was asked meanwhile
        self.record.listeners.append(self.coverage.note)
        # A quick trial's clients may not use up a small machine.
        self.pace = min(0.25, len(os.sched_getaffinity(0)) / 20) if quick else 1
        self.calm_seconds = 1 if quick else 6
        settings = {"seed": seed, "trial": True, "simulator": bool(load), "age": age}
        timing = {"timed": not quick, "pace": self.pace}
        length = {"longest": QUICK_SECONDS if quick else longest}
        self.workload = work = Workload(cluster, {**settings, **timing, **length})
        assert isinstance(work.fabric, Timetable)
        self.stretches = Stretches(cluster, load, QUICK_JVM if quick else JVM) if load else None
        self.await_room(0)
        self.askers = Askers(work)
        self.probes = Probes(self.askers, work.fabric)
        work.threads.append(background(rivals, cluster.client, work.stop, 0.5 / self.pace))
        for period, step in self.probes.on_call():
            self.every(period, step)
        for node in cluster.client.members:
            self.probe(node)
        time.sleep(self.calm_seconds)
        self.await_coverage()
        if age:
            self.coverage.wanted.add(EXPIRY)

    def every(self, period: float, step: Callable[[], object]) -> None:
        def repeat() -> None:
            due = time.monotonic() + period / self.pace * random.random()
            while not self.workload.stop.wait(due - time.monotonic()):
                due = time.monotonic() + period / self.pace
                step()

        self.workload.threads.append(background(repeat))

    def probe(self, node: str) -> None:
        """A node that has left is still probed: if it answers, it must be right."""
        for period, kind in self.probes.of_a_node():
            self.every(period, partial(self.askers.ask, node, kind))

    def await_coverage(self, *more: str) -> None:
        self.coverage.wanted.update(more)
        wait_for(lambda: not self.coverage.lacking(), RECOVERY_SECONDS)

    def await_room(self, seconds: float) -> None:
        if self.stretches:
            self.stretches.await_room(seconds)

    def require(self, promise: str, what: str, expected: object, got: object) -> None:
        """A fact without which the next fault would be a second one."""
        self.record.fact(promise, what, expected, got)
        if got != expected:
            raise Stuck(what)

    def await_probe(self, nodes: list[str], probe: str) -> None:
        for node in nodes:
            if node in self.cluster.running():
                ok = wait_for(partial(self.cluster.says_ok, node, probe), RECOVERY_SECONDS)
                self.require("P31", f"{probe} is 200 within 60 s ({node})", True, ok)

    @contextmanager
    def fault(
        self, kind: str, nodes: list[str], longest: float, calm: bool = True, **terms: object
    ) -> Iterator[None]:
        """It lasts until its nodes serve. The terms are those of `record.TERMS`."""
        self.await_room(longest + 5)
        name, began, served = f"{kind} {','.join(nodes)}", now(), 0
        self.record.say(name)
        try:
            yield
            self.await_probe(nodes, "/serving")
            served = now()
            # How soon a node keeps up depends on the machine. The audit still waits for it.
            if not self.quick:
                self.await_probe(nodes, "/ready")
        finally:
            served = served or now()
            self.record.fault(name, began, served + AFTERMATH, nodes=nodes, served=served, **terms)
        time.sleep(self.calm_seconds if calm else 0)

    def offer(self, device: str) -> bool:
        """Whether the flooder's batch has been taken."""
        if lines := self.offered[device]:
            client, body = self.cluster.client, "\n".join(map(json.dumps, lines)).encode()
            node = random.choice(client.members)
            call = client.call(node, "records", body=body, lines=len(lines), flood=True)
            if call["status"] == 200:
                self.flooded.keep(lines)
                self.offered[device] = []
        return not self.offered[device]

    @contextmanager
    def flood(self) -> Iterator[None]:
        """So many writers that the nodes must turn some away."""
        over = threading.Event()

        def line(device: str) -> Json:
            key, value = {"at": now()}, {"filler": random.randbytes(200).hex()}
            return self.flooded.line(device, now(), key, value, source="inventory")

        def flooder(device: str) -> None:
            while not over.wait(0.2):
                self.offered[device] = self.offered.get(device) or [line(device) for _ in range(20)]
                self.offer(device)

        self.coverage.wanted.add(BACK_PRESSURE)
        count = FLOODERS_PER_NODE * len(self.cluster.client.members)
        threads = [background(flooder, f"flood-{number}") for number in range(count)]
        try:
            yield
        finally:
            over.set()
            for thread in threads:
                thread.join()

    def finish(self) -> None:
        if self.stretches:
            self.stretches.finish()
        self.workload.finish()
        members = self.cluster.client.members
        if self.offered:
            taken = wait_for(lambda: all([self.offer(d) for d in self.offered]), RECOVERY_SECONDS)
            self.record.fact("P15", "after the flood, each of its writers is served", True, taken)
            self.flooded.audit("P15", "every node has the flood", members, RECOVERY_SECONDS)
        if not self.askers.age:
            for thread in [background(self.audit_repairs, node) for node in members]:
                thread.join()
        self.record.fact("P31", "what the cluster never gave", [], self.coverage.lacking())

    def audit_repairs(self, node: str) -> None:
        left, get = repair_questions(self.probes.timetable), self.cluster.client.get

        def ask_the_rest() -> bool:
            left[:] = [q for q in left if not (get(node, *q) or {}).get("complete")]
            return not left

        wait_for(ask_the_rest, RECOVERY_SECONDS)
        self.record.fact("P31", f"slow repairs that stay unexplained ({node})", [], left)


class Stuck(Exception):
    """The cluster did not do what the operations guide says. That is on record."""
