"""What `local` does to a cluster. Each trial has a new cluster, and a record of its own."""

import dataclasses
import time
from collections.abc import Callable

from .faults import Faults
from .load import Load

HOUR_S = 3600
FULL_LOAD = Load(300, 5_000, 200_000)


@dataclasses.dataclass(frozen=True)
class Trial:
    make: Callable[[Faults], None]
    nodes: str  # a letter each
    load: Load | None = None
    retention_s: int | None = None
    replace_after_s: int = 120


def _crashes(faults: Faults) -> None:
    faults.pause("b")
    faults.kill("a")
    faults.wipe_disk("c")
    faults.old_disk("a")
    faults.kill_all()
    faults.restart_in_turn()


def _quick_crashes(faults: Faults) -> None:
    faults.pause("a", until_served=True)
    faults.wipe_disk("b")
    faults.starve(15)
    faults.kill_all()


def _clocks(faults: Faults) -> None:
    faults.freeze("a", 2)
    faults.freeze("b", 10)
    for name, ahead_s in ("c", HOUR_S), ("d", -HOUR_S):
        faults.step_clocks([name], ahead_s, 8)
        faults.restart_with_clock(name, -ahead_s)
    # Forwards comes last, since cluster time then stays ahead of the clients' for a minute.
    faults.step_clocks([*"abcde"], -3, 8)
    faults.step_clocks([*"abcde"], 3, 10)


def _quick_clocks(faults: Faults) -> None:
    faults.freeze("a", 2)
    faults.step_clocks(["b"], -HOUR_S, 2)
    faults.step_clocks([*"abc"], 3, 8)


def _retention(faults: Faults) -> None:
    time.sleep(30)
    faults.await_sweep()
    faults.step_clocks(["a"], HOUR_S, 15)
    faults.pause("a")
    faults.kill("b")
    faults.wipe_disk("c")
    faults.old_disk("b")
    faults.add("f")
    faults.kill_all()
    time.sleep(30)


def _quick_retention(faults: Faults) -> None:
    faults.await_sweep()
    faults.step_clocks(["a"], HOUR_S, 6)
    faults.pause("a")
    time.sleep(4)


def _membership(faults: Faults) -> None:
    """In the end, three of the five that the cluster began with are gone, disks and all."""
    faults.add("f")
    faults.drain("a")
    faults.remove("a")
    faults.lose("b")
    faults.add("g", killing="d")
    faults.remove("c")
    for name in "defg":
        faults.rotate(name)
    faults.node_restart()


def _overload(faults: Faults) -> None:
    faults.slow_disk("a")
    faults.overload(40)


def _quick_operations(faults: Faults) -> None:
    faults.overload(5)
    faults.rotate("b")
    faults.add("d")
    faults.remove("a")


FULL = {
    "crashes": Trial(_crashes, "abcde", FULL_LOAD),
    "clocks": Trial(_clocks, "abcde", FULL_LOAD),
    # The simulator's reading back knows nothing of a given cluster's retention.
    "retention": Trial(_retention, "abcde", retention_s=30),
    "membership": Trial(
        _membership, "abcde", dataclasses.replace(FULL_LOAD, stretch_s=480), replace_after_s=20
    ),
    "overload": Trial(_overload, "abcde", dataclasses.replace(FULL_LOAD, stretch_s=120)),
}
QUICK = {
    "crashes": Trial(_quick_crashes, "abc"),
    # Only real agents show whether a clock stops a device.
    "clocks": Trial(_quick_clocks, "abc", Load(25, 100, 2_000)),
    "retention": Trial(_quick_retention, "abc", retention_s=12),
    "operations": Trial(_quick_operations, "abc"),
}
