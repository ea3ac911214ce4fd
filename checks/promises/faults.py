"""The faults and planned changes that can be made to a local cluster. Each is put on record."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import coverage
from .api import READY, SERVING
from .audit import is_even, is_settled
from .load import await_room
from .local import Failure, LocalCluster
from .record import COMMAND_S, RECOVERY_S, Fault, add_fault, now
from .workload import Workload


def _pin(pids: list[int], cores: set[int]) -> None:
    for pid in pids:
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


class Faults:
    def __init__(
        self, cluster: LocalCluster, workload: Workload, folder: Path, quick: bool
    ) -> None:
        self._cluster = cluster
        self._nodes = cluster.nodes
        self._workload = workload
        self._folder = folder
        self.calm_s = 1 if quick else 6
        # How soon a node keeps up depends on the machine's speed. The audit still waits for it.
        self._next_awaits = SERVING if quick else READY

    def await_sweep(self) -> None:
        self._workload.await_coverage(coverage.EXPIRY)

    def pause(self, name: str, until_served: bool = False) -> None:
        seconds = 6  # Longer than a change may stay invisible.
        with self._fault("pause", [name], seconds) as fault:
            os.kill(self._nodes[name].pid, signal.SIGSTOP)
            try:
                since = now()
                time.sleep(seconds)
                if until_served:
                    fault.withheld = self._workload.await_services(since)
            finally:
                os.kill(self._nodes[name].pid, signal.SIGCONT)

    def starve(self, seconds: float) -> None:
        """All nodes share one core with four programs that never sleep."""
        names, cores = list(self._nodes), os.sched_getaffinity(0)
        with self._fault("starve", names, seconds), contextlib.ExitStack() as undo:
            pids = [node.pid for node in self._nodes.values()]
            undo.callback(_pin, pids, cores)
            hogs = []
            for _ in range(4):
                hogs.append(
                    undo.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                )
                undo.callback(hogs[-1].kill)
            _pin([*pids, *(hog.pid for hog in hogs)], {max(cores)})
            time.sleep(seconds)

    def kill(self, name: str) -> None:
        """Also keeps a copy of its disk, for `old_disk`."""
        with self._fault("kill", [name], 8 + RECOVERY_S):
            self._cluster.end([name], signal.SIGKILL)
            shutil.copytree(self._nodes[name].data, self._folder / f"old-disk-{name}")
            time.sleep(8)

    def wipe_disk(self, name: str) -> None:
        with self._fault("wipe_disk", [name], RECOVERY_S):
            self._destroy(name)

    def old_disk(self, name: str) -> None:
        with self._fault("old_disk", [name], RECOVERY_S):
            self._destroy(name)
            (self._folder / f"old-disk-{name}").rename(self._nodes[name].data)

    def kill_all(self) -> None:
        with self._fault("kill", list(self._nodes), RECOVERY_S):
            self._cluster.end(list(self._nodes), signal.SIGKILL)

    def restart_in_turn(self) -> None:
        """Stops each node as soon as the one before says that it is ready."""
        for name in list(self._nodes):
            with self._fault("restart", [name], RECOVERY_S, calm=False):
                self._cluster.end([name], signal.SIGTERM)

    def slow_disk(self, name: str) -> None:
        with self._fault("slow_disk", [name], 15), self._slow_syncs([name]):
            time.sleep(15)

    def overload(self, seconds: float) -> None:
        """Slow disks make the cluster's capacity small, whatever this machine's is."""
        names = list(self._nodes)
        with (
            self._fault("overload", names, seconds + 15),
            self._workload.flood(),
            self._slow_syncs(names),
        ):
            self._workload.await_coverage(coverage.BACK_PRESSURE)
            time.sleep(seconds)

    def freeze(self, name: str, seconds: float) -> None:
        """Its wall clock is set right 2 s after it wakes."""
        with self._fault("freeze", [name], seconds + 2):
            node = self._nodes[name]
            node.machine.freeze(node.pid, seconds)
            time.sleep(2)
            node.machine.set_wall_clock(0)

    def step_clocks(self, names: list[str], ahead_s: float, seconds: float) -> None:
        with self._fault("step_clock", names, seconds), self._wall_clocks(names, ahead_s):
            time.sleep(seconds)

    def restart_with_clock(self, name: str, ahead_s: float) -> None:
        with self._fault("restart", [name], RECOVERY_S + 6), self._wall_clocks([name], ahead_s):
            self._cluster.end([name], signal.SIGTERM)
            self._cluster.up()
            time.sleep(6)

    def add(self, name: str, killing: str | None = None) -> None:
        """`killing` is a node that dies once shards have begun to move, and comes back."""
        with self._fault("add", [name], COMMAND_S):
            self._cluster.add(name)
            self._cluster.await_members(
                f"{name} got shards",
                lambda now: (
                    any(m["moving"] for m in now.values()) or now.get(name, {}).get("shards", 0)
                ),
            )
            if killing:
                with self._fault("kill_in_move", [killing], 0, calm=False):
                    self._cluster.end([killing], signal.SIGKILL)
            self._settle()

    def drain(self, name: str) -> None:
        with self._fault("drain", [name], COMMAND_S):
            self._cluster.run("node", "drain", name)

    def remove(self, name: str) -> None:
        """Its disk goes at once, so the others must have all that it held."""
        with self._fault("remove", [name], COMMAND_S):
            self._cluster.run("node", "remove", name)
            self._destroy(name)
            del self._nodes[name]

    def lose(self, name: str) -> None:
        """Destroys a node, and removes it only when the others have made its copies again."""
        with self._fault("destroy", [name], COMMAND_S, calm=False):
            self._destroy(name)
            del self._nodes[name]
            self._cluster.await_members(
                f"{name} was replaced",
                lambda members: is_settled([members[n] for n in self._nodes if n in members]),
            )
        with self._fault("remove", [name], RECOVERY_S):
            self._cluster.run("node", "remove", name)

    def rotate(self, name: str) -> None:
        """As the alert about an expiring certificate advises."""
        with self._fault("rotate", [name], RECOVERY_S):
            self._cluster.run("credential", "rotate", name)

    def node_restart(self) -> None:
        """The command stops each node, and its service manager starts it again."""
        names = list(self._nodes)
        with self._fault("node_restart", names, COMMAND_S), ThreadPoolExecutor(1) as pool:
            command = pool.submit(self._cluster.run, "node", "restart", *names)
            while not command.done():
                for node in self._nodes.values():
                    if node.has_exited():
                        node.start()
                time.sleep(0.2)
            command.result()

    @contextlib.contextmanager
    def _fault(
        self, kind: str, names: list[str], longest_s: float, calm: bool = True
    ) -> Iterator[Fault]:
        if self._workload.run.loaded:
            await_room(self._folder, longest_s + 5)
        fault = Fault(kind, names, now(), 0)
        print(fault, flush=True)
        try:
            yield fault
            self._cluster.up()
            fault.ended = now()
            self._cluster.await_probe(names, self._next_awaits)
        except Failure as failure:
            fault.failure = str(failure)
            raise
        finally:
            fault.ended = fault.ended or now()
            add_fault(self._folder, fault)
        time.sleep(self.calm_s if calm else 0)

    @contextlib.contextmanager
    def _wall_clocks(self, names: list[str], ahead_s: float) -> Iterator[None]:
        for name in names:
            self._nodes[name].machine.set_wall_clock(ahead_s)
        yield
        for name in names:
            self._nodes[name].machine.set_wall_clock(0)

    @contextlib.contextmanager
    def _slow_syncs(self, names: list[str]) -> Iterator[None]:
        for name in names:
            self._nodes[name].machine.set_sync_delay(0.5)
        yield
        for name in names:
            self._nodes[name].machine.set_sync_delay(0)

    def _destroy(self, name: str) -> None:
        self._cluster.end([name], signal.SIGKILL)
        shutil.rmtree(self._nodes[name].data)

    def _settle(self) -> None:
        self._cluster.await_members("the shards had moved", lambda now: is_even([*now.values()]))
