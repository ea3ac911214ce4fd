"""Random faults that overlap. Only one disk is lost at a time, so nothing may be lost or wrong."""

import random
import shutil
import signal
import threading
import time

from ..frames.faults import empty
from ..frames.run import Run
from ..record import SECOND, background, now, wait_for
from .members import add, command, restore, settles

SECONDS = 200


class Storm:
    def __init__(self, run: Run) -> None:
        self.run, self.cluster, self.rng = run, run.cluster, random.Random(run.seed)
        self.busy = {name: threading.Lock() for name in "abcdefghijklmnop"}
        self.calm = threading.Event()

    def members(self) -> list[str]:
        return list(self.cluster.client.members)

    def gusts(self) -> None:
        """Short faults that lose no disk, until the cluster is asked to recover."""
        while not self.calm.wait(self.rng.uniform(0.2, 2)):
            node = self.rng.choice(self.members())
            how, seconds = (
                self.rng.choice(["kill", "pause", "both", "in", "out"]),
                self.rng.uniform(0.3, 3),
            )
            with self.busy[node]:
                if node not in self.cluster.processes:
                    continue
                self.run.record.add("gust", node=node, how=how, at=now(), seconds=seconds)
                if how == "kill":
                    self.cluster.stop(node)
                    time.sleep(seconds / 3)
                    self.cluster.start(node)
                elif how == "pause":
                    self.cluster.signal(node, signal.SIGSTOP)
                    time.sleep(seconds)
                    self.cluster.signal(node, signal.SIGCONT)
                else:
                    self.run.network.cut(node, how)
                    time.sleep(seconds)
                    self.run.network.heal(node)

    def change_disk(self, node: str, old: bool) -> None:
        copy, data = self.cluster.folder / f"copy-{node}", self.cluster.data(node)
        with self.busy[node]:
            self.cluster.stop(node)
            empty(data)
            if old:
                shutil.copytree(copy, data, dirs_exist_ok=True)
            self.cluster.start(node)

    def copy_disks(self) -> None:
        for node in self.members():
            if not (copy := self.cluster.folder / f"copy-{node}").exists():
                self.cluster.signal(node, signal.SIGSTOP)
                time.sleep(0.2)
                shutil.copytree(self.cluster.data(node), copy)
                self.cluster.signal(node, signal.SIGCONT)

    def round(self, kind: str) -> None:
        node, leaving = self.rng.choice(self.members()), kind in ("drain", "drain and empty")
        self.copy_disks()
        with self.run.fault(
            f"storm: {kind} ({node})", keeps="P3" if "disk" in kind else "P37", exits=True
        ):
            if kind == "add":
                add(
                    self.run, next(name for name in self.busy if name not in self.cluster.addresses)
                )
            elif leaving:
                command(self.run, "P38", "node", "drain", node, "--no-wait")
            self.calm.clear()
            gusts = background(self.gusts)
            if "disk" in kind or kind == "drain and empty":
                time.sleep(self.rng.uniform(0, 2))
                self.change_disk(node, old=kind == "old disk")
            time.sleep(12)
            self.calm.set()
            gusts.join()
            wait_for(self.cluster.well, 60)
            settles(
                self.run, "P38", [name for name in self.members() if not (leaving and name == node)]
            )
            if leaving:
                command(self.run, "P38", "node", "remove", node)
                self.cluster.client.members.remove(node)
                self.cluster.stop(node)
            time.sleep(2)


def blow(run: Run) -> None:
    storm, end = Storm(run), now() + SECONDS * SECOND
    while now() < end:
        size = len(storm.members())
        change = ["add"] * (size < 5) + ["drain", "drain and empty"] * (size > 3)
        storm.round(storm.rng.choice(["empty disk", "old disk", *change, *change]))
    repeats, as_of = list(run.askers.repeats), now()
    command(run, "P40", "backup", run.folder / "backup")
    run.finish()
    run.cluster.stop(*run.cluster.processes)
    restore(run, as_of, repeats)


def storm(run: Run) -> None:
    run.begin(run.deploy("abcd").up(), declares=False, simulator=SECONDS + 30, load=0.5)
    blow(run)


def storm_retention(run: Run) -> None:
    settings = {f"{tier}.age": "20s" for tier in ("changes", "counts", "packets")}
    run.begin(run.deploy("abcd", settings=settings).up(), declares=True, age=20)
    blow(run)
