"""Overlapping faults in a fabric that is large and recent enough to be answered from memory.

Its history is recorded round by round. A node misses some rounds, and is asked as it comes back.
"""

import random
import shutil
import signal
from contextlib import contextmanager
from itertools import cycle

from overlaps import APP, REPO, ROUND, Overlaps
from phase_overlaps import Findings, judge_why, lines_of, why
from quiet import Book, ask, in_parts, need, progress_after
from record import iso, micros, now

PAIRS, ROUNDS, QUESTIONS = 17, 14, 4  # 72 devices, and 10 minutes
NODES = "abcd"  # one more than a device's replicas


@contextmanager
def well(cluster, node):
    yield


@contextmanager
def paused(cluster, node):
    cluster.signal(node, signal.SIGSTOP)
    yield
    cluster.signal(node, signal.SIGCONT)


@contextmanager
def cut_off(cluster, node):
    cluster.network.cut(node, "both")
    yield
    cluster.network.heal(node)


@contextmanager
def killed(cluster, node):
    cluster.stop(node)
    yield
    cluster.start(node)
    need(lambda: cluster.ready(node), f"the return of {node}")


@contextmanager
def emptied(cluster, node):
    with killed(cluster, node):
        shutil.rmtree(cluster.data(node))
        yield


class Examiner:
    """Asks each node the same, and holds every complete answer to the truth."""

    def __init__(self, cluster, fabric, findings):
        self.cluster, self.fabric, self.note = cluster, fabric, findings.note

    def why(self, nodes, question, case):
        answers = {node: why(self.cluster, node, question) for node in nodes}
        answers = {node: answer for node, answer in answers.items() if answer.get("complete")}
        first = next(iter(answers.values()), None)
        for node, answer in answers.items():
            for claim, problem in judge_why(self.fabric, question, answer, swept=False):
                self.note("P21", f"{claim} in a large fabric", problem, f"{node}: {case}")
            changed = [
                f for f in ("verdict", "loss", "causes", "vertices") if answer[f] != first[f]
            ]
            self.note("P20", "each node has the same why", changed, f"{node}: {case}")

    def trace(self, node, pair, at, case):
        answer = ask(self.cluster, node, "trace", src=pair.src, dst=pair.dst, at=iso(at))
        if answer.get("complete"):
            state = [step for step in pair.steps if step.began < at][-1].state
            truth = len(pair.lost(state)) / len(pair.flows)
            lost = sum(way["share"] for way in answer["forward"] if way["outcome"] != "delivered")
            problem = abs(lost - truth) > 1e-3 and f"{lost}, not {truth}"
            self.note("P21", "trace loses the true share", problem, f"{node}: {case}")

    def tuples(self, node, device, relation, at, case):
        script = self.fabric.script
        query = {"device": device, "relation": relation, "until": iso(at), "limit": 1000}
        if (listing := ask(self.cluster, node, "tuples", **query)).get("complete"):
            keys = [which for which in script.versions[device] if which[0] == relation]
            versions = filter(None, (script.version_at(device, which, at) for which in keys))
            live = {entry.id for entry in versions if entry.line["op"] in ("insert", "derive")}
            wrong = sorted(live ^ {record["id"] for record in listing["records"]})[:5]
            self.note("P50", "tuples lists a large fabric's lines", wrong, f"{node}: {case}")

    def examine(self, nodes, rng, moments, words):
        for number, pair in enumerate(rng.sample(self.fabric.pairs, QUESTIONS)):
            since, until = sorted(rng.sample(moments, 2))
            until = until if number % 4 == 3 else moments[-1]
            case = f"{pair.src} {pair.dst} {iso(since)} {iso(until)}, {words}"
            self.why(nodes, (pair, since, until), case)
            device, relation = rng.choice([(REPO, "filter"), (APP, "path_plan")])
            for node in nodes:
                self.trace(node, pair, until, case)
                self.tuples(node, device, relation, until, case)


def round_by_round(part):
    rng, findings = random.Random(f"{part.seed} {part.name}"), Findings(part)
    end = now() // ROUND * ROUND
    starts = range(end - ROUNDS * ROUND, end, ROUND)
    fabric = Overlaps(rng, starts, PAIRS, declares=True, by_key=True, restarts=True)
    unsent = {device: lines_of(device, stream) for device, stream in fabric.script.streams.items()}
    cluster = part.deploy(NODES, heap=512).up()
    book, examiner = Book(cluster), Examiner(cluster, fabric, findings)
    moments, answered = [starts[0] - ROUND // 2], set()
    for start, fault in zip(starts, cycle([well, well, paused, cut_off, well, killed, emptied])):
        mark, lines = start + ROUND * 7 // 8 + 1, []
        for device, stream in fabric.script.streams.items():
            lines += [line for line in unsent[device] if micros(line["time"]) < mark]
            unsent[device] = [line for line in unsent[device] if micros(line["time"]) > mark]
            newest = stream[fabric.script.count_through(device, mark) - 1]
            lines.append(progress_after(newest.line, mark))
        moments.append(start + ROUND // 2)
        victim, *others = rng.sample(NODES, len(NODES))
        with fault(cluster, victim):
            need(lambda lines=lines, node=others[0]: book.post(lines, node), "an acknowledgement")
            examiner.examine(others, rng, moments, f"{victim} is {fault.__name__}")
        examiner.examine([victim, *others], rng, moments, f"{victim} was {fault.__name__}")
        need(lambda: findings.cases, "a complete answer", 0)
        answered |= {promise for promise, _ in findings.cases}
        findings.close()
        need(cluster.well, "all nodes")
    book.audit(["P1"], "every node has the large fabric")
    unanswered = sorted({"P20", "P21", "P50"} - answered)
    need(lambda: not unanswered, f"complete answers under {unanswered}", 0)


def indexed(run):
    in_parts(run, round_by_round)
