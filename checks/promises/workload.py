"""Runs the writers, the readers and the simulator's load against a cluster, and then audits it."""

import contextlib
import functools
import json
import string
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from . import fabric
from .api import Api
from .readers import Readers, audit, audit_status
from .record import SECOND, Log, now
from .writers import CONTESTED, FABRIC_DELAY, Ledger, Replayer, Rivals

FABRICWISE = Path(__file__).parents[2] / "fabricwise"
# How long a cluster has, once the faults are over, to serve everything again.
RECOVERY_S = 60


@dataclass(frozen=True)
class Load:
    seconds: int
    changes_per_s: int
    packets_per_s: int


def eventually(condition: Callable[[], bool], deadline: float) -> bool:
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


@contextlib.contextmanager
def running(cluster: Path, folder: Path, load: Load | None, pace: float = 1) -> Iterator[Api]:
    """Faults belong inside the `with`. It ends once the load has, and every node is audited."""
    with contextlib.closing(Log(folder)) as log:
        api = Api(cluster, log)
        start = now() - FABRIC_DELAY - 3 * fabric.ROUND
        replayers = _first_state(api, start)
        ledgers: list[Ledger] = []
        for number in range(6):
            ledgers.append(Ledger(api, number, ledgers[-1] if ledgers else None))
        readers = Readers(api, start, replayers, ledgers)
        steps = [(0.2, replayer.step) for replayer in replayers]
        steps += [(0.1, ledger.step) for ledger in ledgers]
        steps += [(0.5, Rivals(api).step), *[(0.2, readers.question)] * 4]
        steps += [(0.2, functools.partial(readers.probe, node)) for node in api.nodes * 2]
        steps += [(0.2, functools.partial(readers.probe_cache, node)) for node in api.nodes]
        with _simulator(cluster, folder, load) if load else contextlib.nullcontext() as simulator:
            run = {"nodes": api.nodes, "fabric_start": start}
            run["load_ends"] = now() + load.seconds * SECOND if load else 0
            (folder / "run.json").write_text(json.dumps(run))
            with _repeating([(period / pace, step) for period, step in steps]):
                yield api
                if simulator and load:
                    # Its exit code is not used: it does not know of the faults.
                    simulator.wait(load.seconds + 10 * RECOVERY_S)
        devices = [writer.device for writer in (*replayers, *ledgers)] + [CONTESTED]
        with ThreadPoolExecutor(len(api.nodes), "audit") as pool:
            list(pool.map(functools.partial(_audit_node, api, devices), api.nodes))
        for thread in threading.enumerate():
            if thread.name == "attempt":
                thread.join()


def _audit_node(api: Api, devices: list[str], node: str) -> None:
    deadline = time.monotonic() + RECOVERY_S
    eventually(functools.partial(audit_status, api, node), deadline)
    for device in devices:
        if not eventually(functools.partial(audit, api, node, device), deadline):
            return


def _first_state(api: Api, start: int) -> list[Replayer]:
    """Records it, and returns the devices that go on writing."""
    end = start + 3600 * SECOND
    writers = {d: Replayer(api, d, lines) for d, lines in fabric.Script(start, end).records.items()}
    deadline = time.monotonic() + RECOVERY_S
    for device, writer in writers.items():
        through = {"inventory": end, fabric.MUTE: start}.get(device, now() - FABRIC_DELAY)
        if not eventually(functools.partial(writer.send_through, through), deadline):
            raise SystemExit(f"could not record {device}: the check needs a new, running cluster")
    return [writers[device] for device in writers if device not in ("inventory", fabric.MUTE)]


@contextlib.contextmanager
def _simulator(cluster: Path, folder: Path, load: Load) -> Iterator[subprocess.Popen[bytes]]:
    """Enters when the timed run has begun."""
    scenario, output = folder / "load.yaml", folder / "load.log"
    scenario.write_text(
        string.Template(Path(__file__).with_name("load.yaml").read_text()).substitute(
            seconds=load.seconds, changes=load.changes_per_s, packets=load.packets_per_s
        )
    )
    command: list[str | Path] = [FABRICWISE, "sim", "run", scenario, "--cluster", cluster]
    command += ["--report", folder / "load.json"]
    with output.open("wb") as sink:
        process = subprocess.Popen(command, stdout=sink, stderr=sink)
    try:
        while "running for" not in output.read_text():
            if process.poll() is not None:
                raise SystemExit(f"the simulator did not start: see {output}")
            time.sleep(0.1)
        yield process
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def _repeating(steps: list[tuple[float, Callable[[], None]]]) -> Iterator[None]:
    stop = threading.Event()

    def repeat(period: float, step: Callable[[], None], offset: float) -> None:
        due = time.monotonic() + period * offset
        while not stop.wait(due - time.monotonic()):
            due = time.monotonic() + period
            step()

    with ThreadPoolExecutor(len(steps), "client") as pool:
        clients: list[Future[None]] = [
            pool.submit(repeat, period, step, index / len(steps) * 5 % 1)
            for index, (period, step) in enumerate(steps)
        ]
        try:
            yield
        finally:
            stop.set()
    for client in clients:
        client.result()
