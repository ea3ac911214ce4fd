"""Devices that have restarted many times, whose old incarnations nodes keep off their heaps."""

import random
import shutil
import signal
import time

from cluster import must
from faults import empty
from overlaps import APP, REPO, Overlaps
from parts import boot, claim, deploy, equip, get, part
from parts_twins import ROUND, Live
from quiet import Book, need
from record import SECOND, iso, now, wait_for

LIVES, KEYS = 150, 3


class Rebooting(Overlaps):
    """The controllers, and the switches of three pairs, restart in every round."""

    def commit(self, pair, lines, delay=15_000):
        super().commit(pair, lines, delay)
        if delay and pair is self.pairs[-1]:
            self.script.t += ROUND // 5
            for device in [REPO, APP, *(s for p in self.pairs[:3] for s in p.tors + p.spines)]:
                list(self.script.restart(device, 0, gap_line=False))


class RebootingLive(Live):
    Fabric = Rebooting


def restart(cluster, node, how):
    """A clean stop pages out all that has ended."""
    cluster.stop(node, how=how)
    cluster.start(node)
    claim("P31", "all is well within 60 s", wait_for(cluster.well, 60), node)


@part
def twin_restarts(part):
    cluster = deploy(part, "abc", heap=512).up()
    live = RebootingLive(part, cluster)
    live.watch("abc")
    time.sleep(30)
    for node in "abc":
        live.fault = f"restart {node}"
        restart(cluster, node, signal.SIGTERM)
    for kind, node in zip(["kill", "empty", "pause"], live.rng.sample("abc", 3), strict=True):
        live.suffer(kind, node)
    live.finish("P90 P23 P114")


class Lives:
    """Each incarnation has ten seconds. It sets its keys, and later sets one of them again."""

    def __init__(self, cluster, rng):
        self.cluster, self.rng, self.book = cluster, rng, Book(cluster)
        self.start = now() // SECOND * SECOND - (LIVES + 10) * 10 * SECOND
        self.devices = [f"d{number}" for number in range(6)]
        self.open = [(device, life) for device in self.devices for life in range(1, LIVES)]
        self.edited = []
        rng.shuffle(self.open)
        for device in self.devices:
            self.book.save([line for life in range(LIVES) for line in self.first(device, life + 1)])

    def at(self, life, seconds):
        return self.start + (10 * life + seconds) * SECOND

    def first(self, device, life):
        t = self.at(life, 0)
        lines = [
            self.book.line(device, t, {"k": k}, {"v": life}, incarnation=life) for k in range(KEYS)
        ]
        restated = self.book.line(device, t, {}, {}, "restated", "restated", life)
        return [*lines, restated, self.book.progress(device, self.at(life, 2), life)]

    def edit(self, count):
        """Late spools. Until its own comes, an incarnation is unknown after its second second."""
        for device, life in [self.open.pop() for _ in range(count)]:
            line = self.book.line(
                device, self.at(life, 4), {"k": 0}, {"v": -life}, "r", "insert", life
            )
            self.book.save([line, self.book.progress(device, self.at(life, 8), life)])
            self.edited.append((device, life))

    def values(self, node, device, life, seconds):
        query = {"device": device, "relation": "r", "until": iso(self.at(life, seconds))}
        answer = get(self.cluster, node, "tuples", query)[1]
        values = sorted(record["value"]["v"] for record in answer.get("records", []))
        return values if answer.get("complete") else None

    def check(self, what):
        """Every node has every record, and every late mark."""
        for node in self.cluster.client.members:
            for device, life in self.edited[-12:] + self.rng.sample(self.edited, 8):
                for seconds, truth in (1, [life] * KEYS), (6, [-life] + [life] * (KEYS - 1)):
                    got, case = [], f"{what}: {node} {device}/{life} at {seconds} s"

                    def answers():
                        got.append(self.values(node, device, life, seconds))
                        return got[-1]

                    claim("P11 P31", "an old incarnation is whole", wait_for(answers, 10), case)
                    right = got[-1] in (None, truth)
                    claim("P90 P50", "it has its late records", right, f"{case} {got[-1]}")
        self.book.audit(["P1", "P153"], f"every node has every record {what}")


@part
def old_incarnations(part):
    cluster, rng = deploy(part, "abc", heap=512).up(), random.Random(part.seed)
    lives = Lives(cluster, rng)
    lives.edit(30)
    for node in "abc":
        restart(cluster, node, signal.SIGTERM)
    lives.check("after clean stops")

    cluster.stop("a", how=signal.SIGTERM)
    shutil.copytree(cluster.data("a"), part.folder / "host-old")
    lives.edit(12)
    cluster.start("a")
    need(cluster.well, "a")
    cluster.stop("b")
    cluster.client.members.remove("b")
    lives.check("that a missed, with b dead")
    lives.edit(12)
    cluster.stop("a", "c")
    for node in "abc":
        boot(cluster, node)
    cluster.client.members.append("b")
    cluster.up()
    lives.check("after all were killed")

    cluster.stop("a")
    empty(cluster.data("a"))
    shutil.copytree(part.folder / "host-old", cluster.data("a"), dirs_exist_ok=True)
    cluster.up("a")
    for node in "bc":
        cluster.stop(node)
        empty(cluster.data(node))
        cluster.up(node)
    lives.check("after an old disk, and two empty ones in turn")

    cluster.addresses["d"] = part.network.add("d")
    must("node", "add", f"d={cluster.addresses['d']}", "--cluster", cluster.admin)
    cluster.deploy("d"), equip(cluster, "d"), cluster.up("d")
    cluster.client.members.append("d")
    must("node", "drain", "a", "--no-wait", "--cluster", cluster.admin)
    lives.edit(12)
    must("node", "remove", "a", "--cluster", cluster.admin)
    cluster.stop("a", "b")
    cluster.client.members[:] = "cd"
    lives.check("after a drain, with b dead")
