"""Runs the writers, the readers and the simulator's load against a cluster, and then audits it."""

import contextlib
import functools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from . import audit, coverage, fabric, rollouts
from .api import Api
from .load import Load, loading
from .readers import Readers
from .record import RECOVERY_S, SECOND, Attempt, Log, Run, eventually, now
from .script import INVENTORY, Script
from .writers import CONTESTED, Flooder, Ledger, Replayer, Rivals, Writer

# The fabrics are replayed a day late. Their inventory is then over before the simulator's begins.
FABRIC_DELAY = 24 * 3600 * SECOND
# So that even a short run has several slow repairs to ask about.
FABRIC_HISTORY = 4 * rollouts.ROUND
LONGEST_RUN = 4 * 3600 * SECOND
# A node takes 4 loads at once, and lets 8 wait.
FLOODERS_PER_NODE = 16


class Clients:
    """Each repeats one step on a thread of its own, until the `with` ends."""

    def __init__(self, pace: float) -> None:
        self._pace = pace
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(1000, "client")
        self._running: list[Future[None]] = []

    def add(self, period_s: float, step: Callable[[], None]) -> None:
        self._running.append(self._pool.submit(self._repeat, period_s / self._pace, step))

    def _repeat(self, period_s: float, step: Callable[[], None]) -> None:
        due = time.monotonic() + period_s * random.random()
        while not self._stop.wait(due - time.monotonic()):
            due = time.monotonic() + period_s
            step()

    def __enter__(self) -> "Clients":
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        for client in self._running:
            client.result()
        self._pool.shutdown()


class Workload:
    def __init__(self, cluster: Path, log: Log, loaded: bool, retention_s: int | None) -> None:
        self._log = log
        self._covered: set[str] = set()
        self._last_asked: dict[str, int] = {}
        self._api = api = Api(cluster, self._note)
        retention = retention_s * SECOND if retention_s else None
        # A day-old fabric would expire as soon as it might.
        self._delay = 0 if retention else FABRIC_DELAY
        start = now() - self._delay - FABRIC_HISTORY
        self.run = Run(api.nodes, start, retention, loaded)
        self._replayers = self._record_first_state(start)
        self._ledgers: list[Ledger] = []
        for number in range(6):
            self._ledgers.append(Ledger(api, number, self._ledgers[-1] if number else None))
        self._flooders: list[Flooder] = []
        self._rivals = Rivals(api)
        self._readers = Readers(api, self.run, self._delay, self._replayers, self._ledgers)
        self._probed: set[str] = set()

    def _note(self, attempt: Attempt) -> None:
        self._log.add(attempt)
        self._covered.update(coverage.covered_by(attempt))
        if service := coverage.service_of(attempt):
            self._last_asked[service] = attempt.sent

    def await_services(self, since: int) -> list[str]:
        """Returns those that no request sent since then has got, at the end of a long wait."""

        def withheld() -> list[str]:
            return sorted(s for s in coverage.SERVICES if self._last_asked.get(s, 0) < since)

        eventually(lambda: not withheld())
        return withheld()

    def await_coverage(self, *wanted: str) -> None:
        """So that a slow machine takes longer, and does not check less."""
        eventually(lambda: self._covered.issuperset(wanted))

    def _record_first_state(self, start: int) -> list[Replayer]:
        """Returns the devices that go on writing."""
        script, end = Script(), start + LONGEST_RUN
        rollouts.write(script, start, end)
        fabric.write(script, start, end)
        last_marks = {fabric.MUTE: start} | ({INVENTORY: end} if self._delay else {})
        writers = [Replayer(self._api, *device, self._delay) for device in script.records.items()]
        for writer in writers:
            through = last_marks.get(writer.device, now() - self._delay)
            if not eventually(functools.partial(writer.send_through, through)):
                raise SystemExit(f"could not record {writer.device}: is the cluster new, and up?")
        return [writer for writer in writers if writer.device not in last_marks]

    def start(self, clients: Clients) -> None:
        for replayer in self._replayers:
            clients.add(0.2, replayer.step)
        for ledger in self._ledgers:
            clients.add(0.1, ledger.step)
        clients.add(0.5, self._rivals.step)
        for _ in range(4):
            clients.add(0.2, self._readers.question)
        clients.add(0.2, self._readers.question_about_a_rollout)
        self._probe_members(clients)
        clients.add(0.5, functools.partial(self._probe_members, clients))

    def _probe_members(self, clients: Clients) -> None:
        """A node that has left is still probed: if it answers, it must be right."""
        self._api.learn_members()
        readers = self._readers
        probes = [(0.2, readers.probe)] * 2 + [(0.2, readers.probe_cache)]
        probes += [(0.2, readers.probe_rollout), (0.5, readers.probe_late_rack)]
        if self.run.retention:
            probes += [(0.01, readers.probe_expiry)]
        for node in set(self._api.nodes) - self._probed:
            self._probed.add(node)
            for period_s, probe in probes:
                clients.add(period_s, functools.partial(probe, node))

    @contextlib.contextmanager
    def flood(self) -> Iterator[None]:
        count = FLOODERS_PER_NODE * len(self._api.nodes)
        self._flooders += [Flooder(self._api, n) for n in range(len(self._flooders), count)]
        with Clients(pace=1) as clients:
            for flooder in self._flooders:
                clients.add(0.2, flooder.step)
            yield

    def finish(self) -> None:
        """Lets every writer save what it has left, and then reads it all back from every node."""
        writers: list[Writer] = [*self._replayers, *self._ledgers, *self._flooders]
        deadline = time.monotonic() + RECOVERY_S
        for finish in [writer.finish for writer in writers] + [self._rivals.finish]:
            eventually(finish, deadline - time.monotonic())
        devices = [writer.device for writer in writers] + [CONTESTED]
        self._api.learn_members()
        audit_node = functools.partial(audit.node, self._api, self.run, devices)
        with ThreadPoolExecutor(len(self._api.nodes), "audit") as pool:
            list(pool.map(audit_node, self._api.nodes))


@contextlib.contextmanager
def running(
    cluster: Path, folder: Path, load: Load | None, pace: float = 1, retention_s: int | None = None
) -> Iterator[Workload]:
    """Faults belong inside the `with`. It ends once the load has, and every node is audited."""
    with contextlib.closing(Log(folder)) as log:
        workload = Workload(cluster, log, load is not None, retention_s)
        workload.run.write(folder)
        simulator = loading(cluster, folder, load) if load else contextlib.nullcontext()
        with Clients(pace) as clients, simulator:
            workload.start(clients)
            yield workload
        workload.finish()
        for thread in threading.enumerate():
            if thread.name == "attempt":
                thread.join()
