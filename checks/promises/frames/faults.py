"""Faults of one machine or of all. Each returns when the cluster is well again."""

import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from ..machines.cluster import Cluster
from ..machines.network import run as shell
from ..record import background, wait_for
from .run import Run


def pause(
    run: Run, node: str, seconds: float, waits: str | None = "P29", name: str = "pause"
) -> None:
    with run.fault(f"{name} {node}", waits, nodes=[node]):
        run.cluster.signal(node, signal.SIGSTOP)
        time.sleep(seconds)
        run.cluster.signal(node, signal.SIGCONT)
        time.sleep(1)


def kill(run: Run, node: str, seconds: float) -> None:
    with run.fault(f"kill {node}", "P29", nodes=[node]):
        run.cluster.stop(node)
        time.sleep(seconds)
        run.cluster.start(node)


def cut(run: Run, node: str, how: str, seconds: float, others: str | None = None) -> None:
    with run.fault(f"cut {node} off ({how})" + (f" from {others}" if others else ""), "P30"):
        run.network.cut(node, how, others)
        time.sleep(seconds)
        run.network.heal(node)
        time.sleep(1)


def slow(run: Run, node: str, rate: str | None, seconds: float) -> None:
    with run.fault(f"slow {node}'s cable to {rate}", "P30"):
        run.network.limit(node, rate)
        time.sleep(seconds)
        run.network.limit(node, None)
        time.sleep(1)


def restart_beside_a_dead_node(run: Run, dead: str, node: str) -> None:
    """Two nodes are out for a moment. Once the second is back, only one is."""
    with run.fault(f"kill {dead}; restart {node}", recover=False):
        run.cluster.stop(dead)
        time.sleep(2)
        run.cluster.stop(node, how=signal.SIGTERM)
        run.cluster.start(node)
        run.record.fact(
            "P81",
            "a restarted node is ready beside a dead one",
            True,
            wait_for(lambda: run.cluster.ready(node), 40),
        )
        time.sleep(2)
    with run.fault(f"{dead} is still down", "P81"):
        time.sleep(8)
        run.cluster.start(dead)


def kill_all(run: Run) -> None:
    with run.fault("kill all at once", keeps="P2"):
        nodes = list(run.cluster.processes)
        run.cluster.stop(*nodes)
        run.cluster.start(*nodes)
        wait_for(run.cluster.well, 60)
        time.sleep(2)


def rolling_restart(run: Run, nodes: Sequence[str]) -> None:
    with run.fault("rolling restart that follows /ready", "P32"):
        for node in nodes:
            code = run.cluster.stop(node, how=signal.SIGTERM)[0]
            run.record.fact("P46", "a node's exit code after SIGTERM", 143, code)
            run.cluster.start(node)
            ready = wait_for(partial(run.cluster.ready, node), 60)
            run.record.fact("P32", f"{node} is ready within 60 s", True, ready)


def node_restart(run: Run, *nodes: str) -> None:
    with run.fault("node restart " + " ".join(nodes), "P32", exits=True):
        code, _, errors = run.cluster.run("node", "restart", *nodes)
        run.record.fact("P32", f"node restart exits ({errors[-200:]})", 0, code)


def empty(folder: Path) -> None:
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def empty_disk(run: Run, node: str) -> None:
    with run.fault(f"empty disk on {node}", "P30", keeps="P3"):
        run.cluster.stop(node)
        empty(run.cluster.data(node))
        run.cluster.start(node)


def copy_disk(run: Run, node: str) -> None:
    with run.fault(f"pause {node}, and copy its disk", "P29"):
        run.cluster.signal(node, signal.SIGSTOP)
        time.sleep(0.3)
        shutil.copytree(run.cluster.data(node), run.cluster.folder / f"copy-{node}")
        run.cluster.signal(node, signal.SIGCONT)


def old_disk(run: Run, node: str) -> None:
    with run.fault(f"old disk on {node}", "P30", keeps="P3"):
        run.cluster.stop(node)
        empty(run.cluster.data(node))
        shutil.copytree(
            run.cluster.folder / f"copy-{node}", run.cluster.data(node), dirs_exist_ok=True
        )
        run.cluster.start(node)


def second_fault(run: Run, first: str, second: str) -> None:
    """Two nodes are out, so writes may wait. Nothing may be lost or wrong."""
    with run.fault(f"empty disk on {first}; kill {second} while it catches up", keeps="P3"):
        run.cluster.stop(first)
        empty(run.cluster.data(first))
        run.cluster.start(first)
        wait_for(lambda: run.cluster.view(second).get(first, {}).get("state") != "down", 30)
        wait_for(lambda: run.cluster.client.send(first, "/live", timeout=1)[0] == 200, 30)
        time.sleep(random.uniform(0.2, 1.5))
        run.cluster.stop(second)
        time.sleep(4)
        run.cluster.start(second)
        wait_for(run.cluster.well, 60)
        time.sleep(2)


def small_disk(cluster: Cluster, node: str, size: str = "1500m") -> None:
    """Call it before the node's first start."""
    credential = (folder := cluster.data(node).parent).joinpath("credential.pem").read_bytes()
    shell("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", str(folder))
    (folder / "credential.pem").write_bytes(credential)
    (folder / "credential.pem").chmod(0o600)


@contextmanager
def filled(cluster: Cluster, node: str) -> Iterator[None]:
    """Another program takes every free byte of a small disk, and any that the node frees."""
    filler, done = cluster.data(node).parent / "filler", threading.Event()
    with filler.open("wb") as file:

        def fill() -> None:
            while step := min(shutil.disk_usage(filler).free, 2**24):
                with suppress(OSError):  # the node took some of it first
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)

        def keep_filling() -> None:
            while not done.wait(0.05):
                fill()

        fill()
        thread = background(keep_filling)
        try:
            yield
        finally:
            done.set()
            thread.join()
            filler.unlink()


def short_disk(run: Run, node: str, *restarted: str) -> None:
    """The node drops its packets for want of room, and still takes new ones.

    Others are then restarted.
    """
    with run.fault(
        f"{node} is short of disk; node restart " + " ".join(restarted),
        "P30",
        keeps="P17",
        exits=True,
    ):
        run.short.add(node)
        filler = run.cluster.data(node).parent / "filler"
        with filler.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).free - (650 << 20))
        time.sleep(5)
        code, _, errors = run.cluster.run("node", "restart", *restarted)
        run.record.fact("P32", f"node restart exits ({errors[-200:]})", 0, code)
        filler.unlink()


def full_disk(run: Run, node: str, seconds: float) -> None:
    with run.fault(f"full disk on {node}", "P30", keeps="P17", exits=True):
        run.short.add(node)
        with filled(run.cluster, node):
            time.sleep(seconds)
        time.sleep(2)
        run.record.fact(
            "P17",
            "the node is back 60 s after space was freed",
            True,
            wait_for(run.cluster.well, 60),
        )


def damage(run: Run, node: str) -> None:
    with run.fault(f"damaged files on {node}", "P30", keeps="P57", exits=True):
        run.cluster.stop(node, how=signal.SIGTERM)
        tiers = [run.cluster.data(node) / tier for tier in ("state", "counts", "packets")]
        for tier in filter(lambda folder: folder.exists(), tiers):
            files = [path for path in tier.rglob("*") if path.is_file() and "LOG" not in path.name]
            if largest := max(files, key=lambda path: path.stat().st_size, default=None):
                content = bytearray(largest.read_bytes())
                for _ in range(5 if content else 0):
                    content[random.randrange(len(content))] ^= 0x10
                largest.write_bytes(content)
        run.cluster.start(node)
        wait_for(run.cluster.well, 60)
        time.sleep(5)
