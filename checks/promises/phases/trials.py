"""The trials: in full with five nodes, and quick ones with three, whose waits are not judged."""

import time

from ..clients.load import Load
from ..frames.operator import operating
from ..frames.run import Run

HOUR = 3600


def restarts(run: Run) -> None:
    with operating(run, "abcde", Load(300)) as operator:
        operator.pause("b")
        operator.kill("a")
        operator.wipe_disk("c")
        operator.old_disk("a")
        operator.kill_all()
        operator.restart_in_turn()


def quick_crashes(run: Run) -> None:
    with operating(run, "abc", quick=True) as operator:
        operator.pause("a", until_served=True)
        operator.wipe_disk("b")
        operator.starve(15)
        operator.kill_all()


def clocks(run: Run) -> None:
    with operating(run, "abcde", Load(300)) as operator:
        operator.freeze("a", 2, behind_for=20)
        operator.freeze("b", 10)
        operator.step_clocks("e", 40 * 24 * HOUR, 8)
        for node, ahead in ("c", HOUR), ("d", -HOUR):
            operator.step_clocks(node, ahead, 8)
            operator.restart_with_clock(node, -ahead)
        # Forwards comes last, since cluster time then stays ahead of the clients' for a minute.
        operator.step_clocks("abcde", -3, 8)
        operator.step_clocks("abcde", 3, 10)


def quick_clocks(run: Run) -> None:
    # Only real agents show whether a clock stops a device.
    with operating(run, "abc", Load(25, 100, 2_000), quick=True) as operator:
        operator.freeze("a", 2)
        operator.step_clocks("b", -HOUR, 2)
        operator.step_clocks("abc", 3, 8)


def crashes_in_sweeps(run: Run) -> None:
    # The simulator's reading back knows nothing of a given cluster's retention.
    with operating(run, "abcde", age=30) as operator:
        time.sleep(30)
        operator.trial.await_coverage()
        operator.step_clocks("a", HOUR, 15)
        operator.pause("a")
        operator.kill("b")
        operator.wipe_disk("c")
        operator.old_disk("b")
        operator.add("f")
        operator.kill_all()
        time.sleep(30)


def quick_retention(run: Run) -> None:
    with operating(run, "abc", age=12, quick=True) as operator:
        operator.trial.await_coverage()
        operator.step_clocks("a", HOUR, 6)
        operator.pause("a")
        time.sleep(4)


def membership(run: Run) -> None:
    """In the end, three of the five that the cluster began with are gone, disks and all."""
    with operating(run, "abcde", Load(480), replace_after=20) as operator:
        operator.add("f")
        operator.drain("a")
        operator.remove("a")
        operator.lose("b")
        operator.add("g", killing="d")
        operator.remove("c")
        for node in "defg":
            operator.rotate(node)
        operator.node_restart()


def slow_disks(run: Run) -> None:
    with operating(run, "abcde", Load(120)) as operator:
        operator.slow_disk("a")
        operator.overload(40)


def quick_operations(run: Run) -> None:
    with operating(run, "abc", quick=True) as operator:
        operator.overload(5)
        operator.rotate("b")
        operator.add("d")
        operator.remove("a")
