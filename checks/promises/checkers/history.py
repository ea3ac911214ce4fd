"""A phase's record, indexed for the checkers."""

import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

from ..record import SECOND, Json, micros
from ..truth.plan import make_plan
from ..truth.script import Entry

ABSENT = {"in_flight", "lost", "unrecorded"}  # the reasons that call a record absent
UNSURE = {"unreachable", "lagging"}  # those that say "I cannot tell"


@dataclass
class Check:
    """One comparison with a promise. `problem` is None if it held."""

    promises: list[str]
    kind: str
    problem: str | None


def check(promises: str | list[str], kind: str, problem: object) -> Check:
    promises = promises if isinstance(promises, list) else [promises]
    return Check(promises, kind, str(problem) if problem else None)


class Highest:
    """The highest value that had been reached before a time."""

    def __init__(self) -> None:
        self.times: list[int] = []
        self.values: list[int] = []

    def add(self, t: int, value: Any) -> None:
        if not self.values or value > self.values[-1]:
            self.times.append(t)
            self.values.append(value)

    def before(self, t: int) -> int:
        place = bisect_left(self.times, t)
        return self.values[place - 1] if place else 0


def by_device() -> dict[str, Highest]:
    return defaultdict(Highest)


@lru_cache(maxsize=8)
def parsed(text: str) -> Json:
    """Each of a reply's checkers reads it, and none changes it."""
    return dict(json.loads(text))


def reply(call: Json) -> Json:
    return parsed(call["text"])


def subject(call: Json, as_asked: bool = False) -> tuple[str, str]:
    """What must have one answer: the question, with the window that the answer states."""
    question = call["query"] | ({} if as_asked else reply(call)["window"])
    return call["route"], json.dumps(question, sort_keys=True)


class History:
    def __init__(self, events: list[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        self.calls = sorted(self.events["call"], key=lambda call: call["ended"])
        self.faults = self.events["fault"]
        # By device: how many entries were sent, acknowledged and shown; the marks sent and taken.
        self.offered, self.saved, self.shown = by_device(), by_device(), by_device()
        self.sent, self.marked = by_device(), by_device()
        self.first_answers: dict[tuple[str, str], Json] = {}
        self.winners: dict[int, set[int]] = defaultdict(set)
        self.losers: dict[int, set[int]] = defaultdict(set)
        if self.events["settings"]:
            self.settings = self.events["settings"][0]
            self.timed: bool = self.settings["timed"]
            self.age: int = self.settings["age"] * SECOND
            self.script, self.fabric = make_plan(self.settings)
            self.index_writes()
            self.index_reads()

    def index_writes(self) -> None:
        for call in sorted(self.calls, key=lambda call: call["began"]):
            for device, (_, last, mark) in call.get("parts", {}).items():
                newest = self.script.streams[device][last - 1].t if last else 0
                self.sent[device].add(call["began"], mark or newest)
                self.offered[device].add(call["began"], last)
        for call in self.calls:
            if call["status"] == 200:
                for device, (_, last, mark) in call.get("parts", {}).items():
                    self.saved[device].add(call["ended"], last)
                    self.marked[device].add(call["ended"], mark or 0)
            if "rival" in call:
                seq, side = call["rival"]
                if call["status"] == 200:
                    self.winners[seq].add(side)
                    self.saved["rival"].add(call["ended"], seq)
                elif call["status"] == 422 and reply(call)["refusal"]["bad"]:
                    self.losers[seq].add(side)

    def index_reads(self) -> None:
        for call in self.calls:
            if call["status"] != 200 or call["route"] == "records" or "as_of" in call:
                continue
            answer = reply(call)
            names = [vertex["id"] for vertex in answer.get("vertices") or answer.get("records", [])]
            names += [line_id(line) for line in answer.get("lines", [])[-3:] if "seq" in line]
            for entry in filter(None, map(self.script.entries.get, names)):
                self.shown[entry.line["device"]].add(call["ended"], entry.index + 1)
            for name in names:
                if name.startswith("rival/"):
                    self.shown["rival"].add(call["ended"], int(name.rpartition("/")[2]))
            if call["route"] in ("why", "packets", "traffic") and answer["complete"]:
                self.first_answers.setdefault(subject(call), call)

    def faults_in(self, began: int, ended: int) -> list[Json]:
        return [f for f in self.faults if f["began"] < ended and began < f["ended"]]

    def during(self, event: Json) -> str:
        began, ended = (
            event.get("began") or event.get("at", 0),
            event.get("ended") or event.get("at", 0),
        )
        return " + ".join(f["name"] for f in self.faults_in(began, ended)) or "no fault"

    def durability(self, call: Json) -> list[str]:
        """The promises that a loss seen by this call would break."""
        if "as_of" in call:
            return ["P40"]
        return [
            "P1",
            *sorted({f["keeps"] for f in self.faults if f["keeps"] and f["began"] < call["began"]}),
        ]

    def may_have_expired(self, call: Json, t: int) -> bool:
        return bool(self.age) and t < call["ended"] - self.age

    def may_be_gone(self, call: Json, entry: Entry) -> bool:
        """It was live at no time that is retained, and has had its stay on the nodes."""
        if not self.may_have_expired(call, entry.t):
            return False
        live_until = "key" in entry.line and self.script.live_until(entry) or entry.t
        stayed = entry.index < self.offered[entry.line["device"]].before(call["ended"] - self.age)
        return stayed and self.may_have_expired(call, live_until)

    def keeps_time(self, call: Json) -> bool:
        """Whether cluster time must be close to the clients' during the call."""
        moved = any(f["moves_time"] and f["began"] < call["ended"] for f in self.faults)
        return self.timed and not moved

    def unless_expired(self, call: Json, t: int, promise: str) -> str:
        """A wrong answer about a time that retention may have reached is retention's."""
        return "P34" if self.may_have_expired(call, t) else promise

    def fresh_through(self, call: Json, device: str) -> int:
        """The time of the device's newest entry that was acknowledged 5 s before the call."""
        count = self.saved[device].before(call["began"] - 5 * SECOND)
        return self.script.streams[device][count - 1].t if count else 0


def line_id(line: Json) -> str:
    return f"{line['device']}/{line['incarnation']}/{line['seq']}"


def window(answer: Json) -> tuple[int, int]:
    return micros(answer["window"]["since"]), micros(answer["window"]["until"])


def reasons(answer: Json, device: str | None = None) -> set[str]:
    return {m["reason"] for m in answer["missing"] if device in (None, m["device"])}


def differences(expected: Iterable[str], got: Iterable[str]) -> str | None:
    """None if the two sets of names are the same."""
    expected, got = set(expected), set(got)
    if expected == got:
        return None
    return f"lacks {sorted(expected - got)[:4]}, and has {sorted(got - expected)[:4]} in excess"
