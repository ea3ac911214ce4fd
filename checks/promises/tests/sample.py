"""A trial's record, made of honest replies, for a test to doctor. Times are in its seconds."""

import copy
import json
import unittest
from typing import Any
from unittest.mock import patch

from ..checkers import history
from ..checkers.history import History
from ..checkers.judge import judge
from ..record import SECOND, TERMS, Json, iso
from ..truth.plan import USUAL, make_plan
from ..truth.script import Entry, slot

START, LEDGER = 1_800_000_000 * SECOND, "ledger-1"
SETTINGS = USUAL | {"seed": 1, "start": START, "trial": True, "pace": 0.02, "longest": 120}
PLAN = make_plan(SETTINGS)


def at(second: float) -> int:
    return START + int(second * SECOND) | 1


def vertex(entry: Entry) -> Json:
    return entry.line | {"id": entry.id, "causes": entry.parents}


def omit(call: Json, reason: str, device: str = LEDGER) -> None:
    missing = [{"device": device, "reason": reason}]
    call["reply"] |= {"complete": False, "vertices": [], "missing": missing}


class Sample(unittest.TestCase):
    age = 0

    def setUp(self) -> None:
        self.events: list[Json] = []
        self.settings = self.add("settings", **SETTINGS | {"age": self.age})
        self.script, self.fabric = PLAN
        self.enterContext(patch.object(history, "make_plan", lambda _: PLAN))

    def assert_broken(self, *promises: str) -> None:
        events = [event | {"text": json.dumps(event.get("reply"))} for event in self.events]
        problems = judge(History(events))[1]
        self.assertEqual(set(problems), set(promises), dict(problems))

    def add(self, event: str, **fields: Any) -> Json:
        self.events.append(copy.deepcopy({"event": event, **fields}))
        return self.events[-1]

    def fault(self, name: str, began: float, ended: float, **terms: Any) -> Json:
        span = {"began": at(began), "ended": at(ended), "served": at(ended)}
        return self.add("fault", name=name, **span, **TERMS | terms)

    def call(self, second: float, route: str, query: Json, reply: Json, **more: Any) -> Json:
        usual = {"began": at(second), "ended": at(second) + 1000, "node": "a", "status": 200}
        return self.add("call", route=route, query=query, reply=reply, **usual | more)

    def write(self, second: float, status: int = 200) -> Json:
        """All that is due of every device."""
        marks = {d: self.script.last_marks.get(d, at(second)) for d in self.script.streams}
        parts = {d: (0, self.script.count_through(d, t), t) for d, t in marks.items()}
        reply = {"acknowledged": 9}
        return self.call(second, "records", {}, reply, parts=parts, lines=9, status=status)

    def claim(self, second: float, side: int, wins: bool) -> Json:
        reply: Json = (
            {"acknowledged": 1} if wins else {"refusal": {"bad": True, "reason": "reused"}}
        )
        status = 200 if wins else 422
        return self.call(second, "records", {}, reply, rival=[1, side], status=status)

    def entries(self, through: float) -> list[Entry]:
        return self.script.streams[LEDGER][: self.script.count_through(LEDGER, at(through))]

    def export(self, second: float, lines: list[Json]) -> Json:
        page = {"lines": lines, "next": None, "incomplete": None}
        return self.call(second, "export", {"device": lines[0]["device"]}, page)

    def proof(self, root: Entry) -> Json:
        family = [self.script.entries[name] for name in sorted(self.script.ancestry(root.id))]
        return {"complete": True, "missing": [], "lagging": [], "vertices": [*map(vertex, family)]}

    def explain(self, second: float, root: Entry, by_key: bool = False, **query: str) -> Json:
        key = {"device": LEDGER, "relation": "entry", "key": json.dumps(root.line["key"])}
        query |= key if by_key else {"id": root.id}
        return self.call(second, "explain", query, self.proof(root) | {"roots": [root.id]})

    def tuples(self, second: float, entry: Entry, until: int) -> Json:
        window = {"since": iso(until), "until": iso(until)}
        query = {"device": LEDGER, "relation": "entry", "key": json.dumps(entry.line["key"])}
        reply = {"complete": True, "missing": [], "window": window, "records": [vertex(entry)]}
        return self.call(second, "tuples", query | window, reply)

    def status(self, second: float, through: float) -> Json:
        marks = {d: self.script.last_marks.get(d, at(through)) for d in self.script.streams}
        devices = [
            {"device": d, "complete_through": iso(t), "lagging": t < at(second - 3)}
            for d, t in marks.items()
        ]
        reply = {"complete": True, "time": iso(at(second)), "devices": devices}
        return self.call(second, "status", {}, reply)

    def why(self, second: float, pair: tuple[int, int], since: int, until: int) -> Json:
        spell = [e for e in self.fabric.spells(since, until) if pair in e.pairs][-1]
        window, over = {"since": iso(since), "until": iso(until)}, spell.ended <= until
        loss = {"symptom": spell.symptom, "at": [*spell.broke], "share": spell.share}
        repair = {"vertex": spell.repair_id, "applied": over} if spell.repair <= until else None
        answer = self.proof(spell.cause) | {
            "verdict": "cause",
            "window": window,
            "causes": [{"vertex": spell.cause.id, "kind": "config"} | spell.cause.line["source"]],
            "loss": {
                **loss,
                "began": iso(spell.began),
                "ended": iso(spell.ended) if over else None,
            },
            "context": {"repair": repair},
            "working": [spell.cause.id],
            "paths": {"part_at": "a switch"},
        }
        return self.call(second, "why", {"src": pair[0], "dst": pair[1], **window}, answer)

    def rewritten(self, since: float, until: float) -> tuple[Entry, Entry]:
        """An inserted entry, and the inserted one that replaces it in this span."""
        for new in self.entries(until):
            old = self.script.version_at(LEDGER, slot("entry", new.line["key"]), new.t - 1)
            if old and new.t > at(since) and old.line["op"] == new.line["op"] == "insert":
                return old, new
        raise AssertionError("the script has none")

    def derived(self, since: float, until: float) -> Entry:
        """An entry of this span that cites one inserted entry, by its id."""
        for entry in self.entries(until):
            if entry.t > at(since) and entry.line.get("causes") == entry.parents[:1]:
                parent = self.script.entries.get(entry.parents[0])
                if parent and parent.line["op"] == "insert":
                    return entry
        raise AssertionError("the script has none")
