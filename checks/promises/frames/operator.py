"""The faults and planned changes of a trial on this machine."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from ..clients.load import Load
from ..machines.cluster import Cluster, is_even, is_settled
from ..machines.machine import Machine
from ..machines.network import Loopback
from ..record import COMMAND_SECONDS, RECOVERY_SECONDS, Json, now, wait_for
from .run import Run
from .trial import JVM, QUICK_JVM, Stuck, Trial

# What is promised during each kind of fault of one node, and of several: see `record.TERMS`.
OF_ONE: dict[str, Json] = {
    "kill": {"waits": "P29"},
    "pause": {"waits": "P29"},
    "restart": {"waits": "P32"},
    "rotate": {"waits": "P45"},
    **dict.fromkeys(["freeze", "step_clock"], {"waits": "P101", "keeps": "P33"}),
    **dict.fromkeys(["wipe_disk", "old_disk"], {"waits": "P30", "keeps": "P3"}),
    **dict.fromkeys(["power_loss", "cut_off", "slow_disk"], {"waits": "P30"}),
    "full_disk": {"waits": "P30", "keeps": "P17"},
    "destroy": {"waits": "P30", "keeps": "P39"},
}
OF_SEVERAL: dict[str, Json] = {
    **dict.fromkeys(["add", "drain", "remove"], {"waits": "P102", "keeps": "P37"}),
    **dict.fromkeys(["kill", "power_loss"], {"keeps": "P2"}),
    "rotate": {"waits": "P45"},
    "node_restart": {"waits": "P32", "exits": True},
    "overload": {"keeps": "P15", "answers": "P103"},
    "step_clock": {"moves_time": True},
}


def terms_of(kind: str, nodes: list[str]) -> Json:
    return (OF_SEVERAL | OF_ONE if len(nodes) == 1 else OF_SEVERAL).get(kind, {})


def pin(pids: list[int], cores: set[int]) -> None:
    for pid in pids:
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


class Operator:
    def __init__(self, cluster: Cluster, machines: dict[str, Machine], trial: Trial) -> None:
        self.cluster, self.machines, self.trial = cluster, machines, trial

    @contextmanager
    def fault(self, kind: str, nodes: str, longest: float, calm: bool = True) -> Iterator[None]:
        """Starts those of its nodes again that are off, and still have a host."""
        cluster = self.cluster
        with self.trial.fault(kind, [*nodes], longest, calm, **terms_of(kind, [*nodes])):
            yield
            off = [node for node in nodes if node not in cluster.processes]
            cluster.start(*(node for node in off if cluster.host(node).exists()))

    def everyone(self) -> str:
        return "".join(sorted(self.cluster.running()))

    def pause(self, node: str, until_served: bool = False) -> None:
        seconds = 6  # longer than a change may stay invisible
        with self.fault("pause", node, seconds):
            self.cluster.signal(node, signal.SIGSTOP)
            since, withheld = now(), self.trial.coverage.withheld
            time.sleep(seconds)
            if until_served:
                wait_for(lambda: not withheld(since), RECOVERY_SECONDS)
                self.cluster.record.fact("P28", "what needs a paused node", [], withheld(since))
            self.cluster.signal(node, signal.SIGCONT)

    def starve(self, seconds: float) -> None:
        """All nodes share one core with four programs that never sleep."""
        cores = os.sched_getaffinity(0)
        with self.fault("starve", self.everyone(), seconds), ExitStack() as undo:
            pids = [process.pid for process in self.cluster.processes.values()]
            undo.callback(pin, [*pids], cores)
            for _ in range(4):
                hog = undo.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                undo.callback(hog.kill)
                pids.append(hog.pid)
            pin(pids, {max(cores)})
            time.sleep(seconds)

    def kill(self, node: str) -> None:
        """Also keeps a copy of its disk, for `old_disk`."""
        with self.fault("kill", node, 8 + RECOVERY_SECONDS):
            self.cluster.stop(node)
            shutil.copytree(self.cluster.data(node), self.cluster.folder / f"copy-{node}")
            time.sleep(8)

    def wipe_disk(self, node: str) -> None:
        with self.fault("wipe_disk", node, RECOVERY_SECONDS):
            self.cluster.stop(node)
            shutil.rmtree(self.cluster.data(node))

    def old_disk(self, node: str) -> None:
        with self.fault("old_disk", node, RECOVERY_SECONDS):
            self.cluster.stop(node)
            shutil.rmtree(self.cluster.data(node))
            (self.cluster.folder / f"copy-{node}").rename(self.cluster.data(node))

    def kill_all(self) -> None:
        with self.fault("kill", self.everyone(), RECOVERY_SECONDS):
            self.cluster.stop(*self.everyone())

    def restart_in_turn(self) -> None:
        """Stops each node as soon as the one before says that it is ready."""
        for node in self.everyone():
            with self.fault("restart", node, RECOVERY_SECONDS, calm=False):
                self.cluster.stop(node, how=signal.SIGTERM)

    @contextmanager
    def upset(self, how: Callable[[Machine, float], None], nodes: str, by: float) -> Iterator[None]:
        for node in nodes:
            how(self.machines[node], by)
        yield
        for node in nodes:
            how(self.machines[node], 0)

    def slow_disk(self, node: str) -> None:
        with self.fault("slow_disk", node, 15), self.upset(Machine.set_sync_delay, node, 0.5):
            time.sleep(15)

    def overload(self, seconds: float) -> None:
        """Slow disks make the cluster's capacity small, whatever this machine's is."""
        with (
            self.fault("overload", self.everyone(), seconds + 15),
            self.trial.flood(),
            self.upset(Machine.set_sync_delay, self.everyone(), 0.5),
        ):
            self.trial.await_coverage()
            time.sleep(seconds)

    def freeze(self, node: str, seconds: float, behind_for: float = 2) -> None:
        """Its wall clock is set right some seconds after it wakes."""
        with self.fault("freeze", node, seconds + behind_for):
            self.machines[node].freeze(self.cluster.processes[node].pid, seconds)
            time.sleep(behind_for)
            self.machines[node].set_wall_clock(0)

    def step_clocks(self, nodes: str, ahead: float, seconds: float) -> None:
        clocks = self.upset(Machine.set_wall_clock, nodes, ahead)
        with self.fault("step_clock", nodes, seconds), clocks:
            time.sleep(seconds)

    def restart_with_clock(self, node: str, ahead: float) -> None:
        clock = self.upset(Machine.set_wall_clock, node, ahead)
        with self.fault("restart", node, RECOVERY_SECONDS + 6), clock:
            self.cluster.stop(node, how=signal.SIGTERM)
            self.cluster.start(node)
            self.trial.await_probe([node], "/serving")
            time.sleep(6)

    def command(self, promise: str, *arguments: str) -> None:
        code, _, errors = self.cluster.run(*arguments, timeout=COMMAND_SECONDS)
        self.trial.require(promise, f"{' '.join(arguments[:2])} exits ({errors[-300:]})", 0, code)

    def await_members(self, what: str, condition: Callable[[list[Json]], bool]) -> None:
        done = wait_for(lambda: condition(self.cluster.members()), COMMAND_SECONDS)
        self.trial.require("P38", f"within {COMMAND_SECONDS} s, {what}", True, done)

    def add(self, node: str, killing: str | None = None) -> None:
        """`killing` is a node that dies once shards have begun to move, and comes back."""
        cluster = self.cluster
        with self.fault("add", node, COMMAND_SECONDS):
            cluster.addresses[node] = cluster.network.add(node)
            self.command("P38", "node", "add", f"{node}={cluster.addresses[node]}")
            cluster.deploy(node)
            cluster.start(node)
            cluster.client.members.append(node)
            self.trial.probe(node)
            self.await_members(
                "a new node gets shards",
                lambda now: any(m["moving"] or m["name"] == node and m["shards"] for m in now),
            )
            if killing:
                with self.fault("kill_in_move", killing, 0, calm=False):
                    cluster.stop(killing)
            self.await_members("the shards have moved", is_even)

    def drain(self, node: str) -> None:
        with self.fault("drain", node, COMMAND_SECONDS):
            self.command("P38", "node", "drain", node)

    def destroy(self, node: str) -> None:
        self.cluster.stop(node)
        shutil.rmtree(self.cluster.host(node))

    def remove(self, node: str, longest: float = COMMAND_SECONDS) -> None:
        """Its disk goes at once, so the others must have all that it held."""
        with self.fault("remove", node, longest):
            self.command("P38", "node", "remove", node)
            self.cluster.client.members.remove(node)
            if node in self.cluster.processes:
                self.destroy(node)

    def lose(self, node: str) -> None:
        """Destroys a node, and removes it only when the others have made its copies again."""
        with self.fault("destroy", node, COMMAND_SECONDS, calm=False):
            self.destroy(node)
            rest = self.cluster.running()
            self.await_members(
                "a lost node is replaced",
                lambda now: is_settled([m for m in now if m["name"] != node], rest),
            )
        self.remove(node, RECOVERY_SECONDS)

    def rotate(self, node: str) -> None:
        """As the alert about an expiring certificate advises."""
        with self.fault("rotate", node, RECOVERY_SECONDS):
            self.command("P45", "credential", "rotate", node)

    def node_restart(self) -> None:
        """The command stops each node, and its service manager starts it again."""
        with self.fault("node_restart", self.everyone(), COMMAND_SECONDS):
            self.command("P32", "node", "restart", *self.everyone())


@contextmanager
def operating(
    run: Run,
    nodes: str,
    load: Load | None = None,
    age: int = 0,
    quick: bool = False,
    replace_after: int = 120,
) -> Iterator[Operator]:
    """A new cluster with a node for each letter, under load until the `with` ends."""
    ages = {f"{tier}.age": f"{age}s" for tier in ("changes", "counts", "packets") if age}
    cluster = Cluster(
        run.folder / "cluster", Loopback(), run.record, nodes, ages, replace_after=replace_after
    )
    cluster.jvm = QUICK_JVM if quick else JVM
    machines = {node: Machine(cluster.host(node)) for node in nodes}
    cluster.environments = {node: machine.environment() for node, machine in machines.items()}
    cluster.start(*nodes)
    if not wait_for(lambda: all(cluster.says_ok(n, "/serving") for n in nodes), COMMAND_SECONDS):
        raise RuntimeError("the cluster did not start")
    trial = Trial(cluster, run.seed, load, age, quick)
    with suppress(Stuck):
        yield Operator(cluster, machines, trial)
    trial.finish()
