"""The simulator's load, which goes on for as long as the faults do.

A run of the simulator has a fixed length, and reads its records back at the end. So the load is a
series of such stretches, and a fault waits for one that has room for it.
"""

import contextlib
import dataclasses
import itertools
import string
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .record import RECOVERY_S, SECOND, append_row, eventually, now, read_rows

FABRICWISE = Path(__file__).parents[2] / "fabricwise"
# For the simulator to start, or to read back.
_PATIENCE_S = 10 * RECOVERY_S


@dataclasses.dataclass(frozen=True)
class Load:
    stretch_s: int
    changes_per_s: int
    packets_per_s: int


@dataclasses.dataclass(frozen=True)
class Stretch:
    """Its files are NAME.yaml, .log and .json. If the simulator did not start, it is empty."""

    name: str
    began: int
    ends: int


def read_stretches(folder: Path) -> list[Stretch]:
    return [Stretch(**row) for row in read_rows(folder / "load.jsonl")]


def await_room(folder: Path, seconds: float) -> None:
    """Returns once the load will last that much longer, or a new stretch has begun."""
    known = max(1, len(read_stretches(folder)))

    def has_room() -> bool:
        stretches = read_stretches(folder)
        return len(stretches) > known or any(
            stretch.ends > now() + seconds * SECOND or stretch.began == stretch.ends
            for stretch in stretches
        )

    eventually(has_room, seconds + 2 * _PATIENCE_S)


@contextlib.contextmanager
def loading(cluster: Path, folder: Path, load: Load) -> Iterator[None]:
    """Enters when the first stretch has begun, and leaves when the last has been read back."""
    last, abort = threading.Event(), threading.Event()

    def repeat() -> None:
        for number in itertools.count(1):
            if not _play(cluster, folder, f"load-{number}", load, abort) or last.is_set():
                return

    with ThreadPoolExecutor(1, "load") as pool:
        playing = pool.submit(repeat)
        try:
            await_room(folder, 0)
            yield
            last.set()
            playing.result()
        finally:
            last.set()
            abort.set()


def _play(cluster: Path, folder: Path, name: str, load: Load, abort: threading.Event) -> bool:
    """Returns whether the simulator started. Its exit code is not used: it knows of no fault."""
    scenario, output = folder / f"{name}.yaml", folder / f"{name}.log"
    scenario.write_text(
        string.Template(Path(__file__).with_name("load.yaml").read_text()).substitute(
            seconds=load.stretch_s, changes=load.changes_per_s, packets=load.packets_per_s
        )
    )
    command: list[str | Path] = [FABRICWISE, "sim", "run", scenario, "--cluster", cluster]
    command += ["--report", folder / f"{name}.json"]
    with output.open("wb") as sink:
        process = subprocess.Popen(command, stdout=sink, stderr=sink)

    def has_ended() -> bool:
        return process.poll() is not None or abort.is_set()

    def has_begun() -> bool:
        return "running for" in output.read_text()

    try:
        eventually(lambda: has_begun() or has_ended(), _PATIENCE_S)
        began, started = now(), has_begun()
        stretch = Stretch(name, began, began + load.stretch_s * SECOND if started else began)
        append_row(folder / "load.jsonl", vars(stretch))
        if started:
            eventually(has_ended, load.stretch_s + _PATIENCE_S)
        return started
    finally:
        process.kill()
        process.wait()
