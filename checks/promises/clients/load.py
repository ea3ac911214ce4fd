"""The simulator's load in a trial, which goes on for as long as the faults do.

A run of the simulator has a fixed length, and reads its records back at the end. So the load is a
series of such stretches, and a fault waits for one that has room for it.
"""

import string
import threading
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from ..machines.cluster import Nodes
from ..record import RECOVERY_SECONDS, SECOND, background, now, wait_for
from .simulator import Simulation

PATIENCE_SECONDS = 10 * RECOVERY_SECONDS  # for the simulator to start, or to read back


@dataclass(frozen=True)
class Load:
    seconds: int
    changes: int = 5_000
    packets: int = 200_000


class Stretches:
    def __init__(self, cluster: Nodes, load: Load, jvm: str) -> None:
        self.cluster, self.load, self.jvm = cluster, load, jvm
        self.ends: list[int] = []
        self.last = threading.Event()
        self.thread = background(self.repeat)

    def repeat(self) -> None:
        template = string.Template(Path(__file__).with_name("load.yaml").read_text())
        for number in count(1):
            if not self.play(f"load-{number}", template.substitute(vars(self.load))):
                return

    def play(self, name: str, scenario: str) -> bool:
        """Returns whether another stretch is to follow."""
        simulation = Simulation(self.cluster, name, scenario, self.jvm)

        def runs() -> bool:
            return "running for" in simulation.log.read_text()

        wait_for(lambda: runs() or simulation.ended(), PATIENCE_SECONDS)
        began, seconds = now(), self.load.seconds if runs() else 0
        self.ends.append(began + seconds * SECOND)
        simulation.finish(seconds and seconds + PATIENCE_SECONDS, stretch=[began, self.ends[-1]])
        return bool(seconds) and not self.last.is_set()

    def await_room(self, seconds: float) -> None:
        """Returns once the load will last that much longer, or a new stretch has begun."""
        known = max(1, len(self.ends))

        def has_room() -> bool:
            lasts = any(end > now() + seconds * SECOND for end in self.ends)
            return lasts or len(self.ends) > known or not self.thread.is_alive()

        wait_for(has_room, seconds + 2 * PATIENCE_SECONDS)

    def finish(self) -> None:
        self.last.set()
        self.thread.join()
