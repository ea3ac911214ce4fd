"""A node that lags or returns may not answer from what it knew before a gap was stated."""

import os
import random
import shutil
import signal
import threading
import time
from collections import Counter
from contextlib import contextmanager

from client import LAST
from faults import empty
from parts import claim, deploy, end, get, loop, part, post
from parts_twins import FIELDS
from quiet import need, progress
from record import SECOND, iso, micros, now, wait_for

NODES, PAIRS, GAPS_AT_ONCE = "abcd", 30, 10
SHOWN_AFTER = 5 * SECOND


class Chains:
    """Racks 2N+1 and 2N+2 are joined by src-N, mid-N and dst-N, which send marks all the time."""

    def __init__(self, cluster):
        self.cluster, self.lock = cluster, threading.Lock()
        self.seqs, self.unsent, self.avoided = Counter(), [], None
        self.began = now() - 60 * SECOND
        for n in range(PAIRS):
            for rack, leaf in enumerate([f"src-{n}", f"dst-{n}"], 1):
                self.join(2 * n + rack, f"10.{n}.{rack}.0/24", leaf, f"mid-{n}")

    def join(self, rack, prefix, leaf, middle):
        def fact(device, relation, key, **value):
            self.add(device, self.began, relation=relation, key=key, value=value)

        fact("inventory", "rack", {"rack": rack, "prefix": prefix}, switch=leaf)
        fact(leaf, "attached", {"prefix": prefix})
        fact(leaf, "link", {"peer": middle})
        fact(middle, "link", {"peer": leaf})
        route = {"table": "main", "dst": prefix, "name": "rack"}
        fact(leaf, "route", route, action="local", via="")
        fact(leaf, "route", route | {"dst": "0.0.0.0/0"}, action="next", via=middle)
        fact(middle, "route", route, action="next", via=leaf)

    def add(self, device, t, op="insert", **more):
        self.seqs[device] += 1
        line = {"device": device, "incarnation": 1, "seq": self.seqs[device], "time": iso(t)}
        self.unsent.append(line | {"op": op} | more)

    def send(self):
        """Whether all that was added has been acknowledged."""
        with self.lock:
            marks = [progress(device, now(), 1, seq) for device, seq in self.seqs.items()]
            node = random.choice([n for n in NODES if n != self.avoided])
            if post(self.cluster, node, self.unsent + marks, 10 if self.unsent else 1)[0] == 200:
                self.unsent = []
            return not self.unsent

    def state_gaps(self, pairs, since):
        """Each follows records that take a node a while to copy."""
        with self.lock:
            for n in pairs:
                for k in range(100):
                    text = {"text": os.urandom(500).hex()}
                    self.add(f"mid-{n}", now(), relation="r", key={"k": k}, value=text)
                gap = {"stream": "state", "from": iso(since), "to": iso(now()), "reason": "late"}
                self.add(f"mid-{n}", now(), "gap", value=gap)
                self.add(f"mid-{n}", now(), "restated")
        need(self.send, "the gaps to be acknowledged")


@contextmanager
def fault(part, cluster, kind, node, other):
    network, copy = part.network, cluster.host(node) / "copy"
    if kind == "old":
        cluster.signal(node, signal.SIGSTOP), time.sleep(0.3)
        shutil.copytree(cluster.data(node), copy, dirs_exist_ok=True)
        cluster.signal(node, signal.SIGCONT)
        yield
        cluster.stop(node), empty(cluster.data(node))
        shutil.copytree(copy, cluster.data(node), dirs_exist_ok=True)
    elif kind == "slow_disk":
        cluster.machines[node].set_sync_delay(3)
        yield
        cluster.machines[node].set_sync_delay(0)
    elif kind == "slow_cable":
        network.limit(node, "600kbit")
        yield
        network.limit(node, None)
    elif kind in ("both", "in", "out", "link"):
        network.cut(node, *(["both", other] if kind == "link" else [kind]))
        yield
        network.heal(node)
    elif kind == "pause":
        cluster.signal(node, signal.SIGSTOP)
        yield
    else:
        cluster.stop(node)
        if kind == "empty":
            empty(cluster.data(node))
        yield
    # It returns over a thin cable, so that it is asked for seconds before it has the gaps.
    network.limit(node, "2mbit")
    if kind == "needed":
        cluster.signal(other, signal.SIGSTOP)
    if kind == "pause":
        cluster.signal(node, signal.SIGCONT)
    elif node not in cluster.processes:
        cluster.start(node)
        wait_for(lambda: get(cluster, node, "nodes", timeout=1)[0], 60)
    time.sleep(6)
    if kind == "needed":
        cluster.signal(other, signal.SIGCONT)
    network.limit(node, None)


@part
def late_gaps(part):
    rng, stop = random.Random(part.seed), threading.Event()
    cluster = deploy(part, NODES, heap=512).up()
    chains, gaps, doing, seen = Chains(cluster), {}, ["no fault"], Counter()
    need(chains.send, "the first records")
    threads = [loop(stop, chains.send, 0.15)]

    def racks(n):
        return {"src": 2 * n + 1, "dst": 2 * n + 2}

    def look(node):
        n, asked = random.choice(list(gaps)), now()
        since, until, acknowledged = gaps[n]
        window = {"since": iso(since), "until": iso(until)}
        route, query = random.choice(
            [("why", racks(n) | window)] * 3
            + [("trace", racks(n) | {"at": iso(until)})]
            + [("tuples", {"device": f"mid-{n}", "relation": "route"} | window)]
        )
        answer = get(cluster, node, route, query, timeout=6)[1]
        if "complete" not in answer:
            time.sleep(0.1)
        elif acknowledged is None:
            seen[route] += answer["complete"]
        elif asked > acknowledged + SHOWN_AFTER:
            age, cut_off = (asked - acknowledged) / SECOND, "fabricwise-cut-off" in LAST.headers
            case = f"{doing[0]}: {node} {route} {query}, {age:.1f} s after"
            what = f"{route} inside a gap is incomplete" + ", on a cut-off node" * cut_off
            claim("P11 P113", what, not answer["complete"], case)

    def repeat():
        first, second = random.sample([n for n in NODES if n != chains.avoided], 2)
        pair = racks(random.randrange(PAIRS))
        answer = get(cluster, first, "why", pair | {"since": iso(now() - 4 * SECOND)}, 6)[1]
        if answer.get("complete"):
            again = get(cluster, second, "why", pair | answer["window"], 6)[1]
            if again.get("complete"):
                changed = [f for f in ("window", *FIELDS["why"]) if answer[f] != again[f]]
                short = micros(answer["window"]["until"]) - micros(again["window"]["until"])
                case = f"{doing[0]}: {first}, then {second}: {changed}, {short / SECOND} s shorter"
                claim("P20", "a stated window repeats its answer at once", not changed, case)

    kinds = ["kill", "pause", "needed", "slow_cable", "link", "old", "both", "in", "out"]
    kinds += ["slow_disk", "empty"]
    for turn, kind in enumerate(rng.sample(kinds, len(kinds))):
        node, other = rng.sample(NODES, 2)
        pairs = [(turn * GAPS_AT_ONCE + n) % PAIRS for n in range(GAPS_AT_ONCE)]
        # `why` reads 5 s beyond its window, and even that is to be marked before the fault.
        since, until = now() - 10 * SECOND, now() - 7 * SECOND
        gaps = dict.fromkeys(pairs, (since, until, None))
        if not turn:
            threads += [loop(stop, lambda n=n: look(n), 0.05) for n in NODES * 2]
            threads.append(loop(stop, repeat, 0.05))
        seen.clear()
        need(lambda: seen["why"] > 40 and seen["trace"], "complete answers before the gaps", 60)
        doing[0], chains.avoided = f"{kind} {node}", node
        cluster.record.add("suffered", name=doing[0], at=now())
        with fault(part, cluster, kind, node, other):
            time.sleep(1)
            chains.state_gaps(pairs, since - SECOND)
            gaps = dict.fromkeys(pairs, (since, until, now()))
            time.sleep(7)
            doing[0] = f"back from {kind} {node}"
        claim("P31", "all is well within 60 s", wait_for(cluster.well, 60), doing[0])
        doing[0], chains.avoided = f"after {kind} {node}", None
    end(stop, threads)
