"""`incidents` and `check`, through the faults of `indexed`."""

import json
from collections.abc import Sequence
from random import Random
from urllib.parse import urlencode

from ..frames.quiet import Part, ask, in_parts
from ..frames.run import Run
from ..record import SECOND, Json, iso
from ..truth.overlaps import REPO, Pair
from .indexed import Examiner, round_by_round
from .overlaps import Question, named, why

PROPOSED = ("device", "op", "relation", "key", "value")


class FabricExaminer(Examiner):
    def lists(self, nodes: Sequence[str], rng: Random, since: int, until: int, words: str) -> None:
        window = {"since": iso(since), "until": iso(until)}
        replies = {node: ask(self.cluster, node, "incidents", **window) for node in nodes}
        self.cluster.record.add("lists", words=words, lists=replies)
        lists = {node: got["incidents"] for node, got in replies.items() if got.get("complete")}
        ids = {node: {row["id"] for row in rows} for node, rows in lists.items()}
        for node, rows in lists.items():
            case = f"{node}: {window}, {words}"
            odd = sorted(ids[node] ^ next(iter(ids.values())))
            self.note("P91", "each node has the same ids", odd, case)
            for pair in self.fabric.pairs:
                if pair.lost([step for step in pair.steps if step.began < until][-1].state):
                    self.row_of(node, (pair, since, until), rows, case)
            for row in rng.sample(rows, min(4, len(rows))):
                answer = ask(self.cluster, node, "why", **row["example"], **row["example_window"])
                if answer.get("complete"):
                    problem = named(answer) != named(row) and f"{row['id']}: {named(answer)}"
                    self.note("P92", "the example has the row's causes", problem, case)

    def row_of(self, node: str, question: Question, rows: list[Json], case: object) -> None:
        if (answer := why(self.cluster, node, question)).get("complete"):
            found = any(named(row) == named(answer) and not row["ended"] for row in rows)
            problem = not found and f"rack {question[0].src}: {named(answer)}"
            self.note("P90", "a broken pair's causes are an open row", problem, case)

    def check(self, node: str, pair: Pair, since: int, until: int, words: str) -> None:
        """Proposes the pair's commit of this round, as of a second before it was made."""
        steps = [step for step in pair.steps if since < step.commit < until]
        entries = (self.fabric.script.entries[change] for change in self.fabric.changes)
        lines = [
            {field: entry.line[field] for field in PROPOSED}
            for entry in entries
            if since < entry.t < until and entry.line["device"] == REPO
            if entry.line["source"]["file"] == f"pods/{pair.src}.conf"
        ]
        if not lines:
            return
        path = f"/v1/check?{urlencode({'at': iso(steps[0].commit - SECOND)})}"
        body = "\n".join(map(json.dumps, lines)).encode()
        status, text, _ = self.cluster.client.send(node, path, body, timeout=20)
        self.cluster.record.add("checked", lines=lines, status=status, text=text)
        if status == 200 and (result := json.loads(text))["complete"]:
            before = pair.lost([step for step in pair.steps if step.commit < since][-1].state)
            after, case = pair.lost(steps[-1].state), f"{node}: {lines}, {words}"
            for field, flows in (("pairs_lost", after - before), ("pairs_gained", before - after)):
                if flows:
                    self.note("P93", f"check has {field}", not result[field] and "none", case)

    def examine(
        self, nodes: Sequence[str], rng: Random, moments: Sequence[int], words: str
    ) -> None:
        self.why(nodes, (rng.choice(self.fabric.pairs), moments[-2], moments[-1]), words)
        self.lists(nodes[:2], rng, moments[-2], moments[-1], words)
        for pair in self.fabric.pairs:
            self.check(nodes[0], pair, moments[-2], moments[-1], words)


def whole_fabric(part: Part) -> None:
    """On six racks, since a list diagnoses the pairs that are denied by default too."""
    round_by_round(part, FabricExaminer, pairs=3, rounds=7)


def incidents(run: Run) -> None:
    in_parts(run, whole_fabric)
