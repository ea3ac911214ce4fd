"""A phase's record, indexed for the checkers."""

import json
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass

from plan import make_plan
from record import SECOND, micros

ABSENT = {"in_flight", "lost", "unrecorded"}  # the reasons that call a record absent


@dataclass
class Check:
    """One comparison with a promise. `problem` is None if it held."""

    promises: list
    kind: str
    problem: str | None


def check(promises, kind, problem):
    return Check(promises if isinstance(promises, list) else [promises], kind, problem or None)


class Highest:
    """The highest value that had been reached before a time."""

    def __init__(self):
        self.times, self.values = [], []

    def add(self, t, value):
        if not self.values or value > self.values[-1]:
            self.times.append(t)
            self.values.append(value)

    def before(self, t):
        place = bisect_left(self.times, t)
        return self.values[place - 1] if place else 0


def reply(call):
    return json.loads(call["text"])


def subject(call):
    """What must have one answer: the question, with the window that the answer states."""
    question = call["query"] | reply(call)["window"]
    return call["route"], json.dumps(question, sort_keys=True)


class History:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        self.calls = sorted(self.events["call"], key=lambda call: call["ended"])
        self.faults = self.events["fault"]
        self.saved, self.marked, self.sent, self.shown = (defaultdict(Highest) for _ in range(4))
        self.first_answers, self.winners, self.losers = {}, defaultdict(set), defaultdict(set)
        if self.events["settings"]:
            self.settings = self.events["settings"][0]
            self.age = self.settings["age"] * SECOND
            self.script, self.fabric = make_plan(self.settings)
            self.index_writes()
            self.index_reads()

    def index_writes(self):
        for call in sorted(self.calls, key=lambda call: call["began"]):
            for device, (_, last, mark) in call.get("parts", {}).items():
                newest = self.script.streams[device][last - 1].t if last else 0
                self.sent[device].add(call["began"], mark or newest)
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

    def index_reads(self):
        for call in self.calls:
            if call["status"] != 200 or call["route"] == "records" or "as_of" in call:
                continue
            answer = reply(call)
            names = [vertex["id"] for vertex in answer.get("vertices", answer.get("records", []))]
            names += [line_id(line) for line in answer.get("lines", [])[-3:] if "seq" in line]
            for entry in filter(None, map(self.script.entries.get, names)):
                self.shown[entry.line["device"]].add(call["ended"], entry.index + 1)
            if call["route"] in ("why", "packets", "traffic") and answer["complete"]:
                self.first_answers.setdefault(subject(call), call)

    def faults_in(self, began, ended):
        return [f for f in self.faults if f["began"] < ended and began < f["ended"]]

    def during(self, event):
        began, ended = (
            event.get("began", event.get("at", 0)),
            event.get("ended", event.get("at", 0)),
        )
        return " + ".join(f["name"] for f in self.faults_in(began, ended)) or "no fault"

    def durability(self, call):
        """The promises that a loss seen by this call would break."""
        if "as_of" in call:
            return ["P40"]
        return [
            "P1",
            *sorted({f["keeps"] for f in self.faults if f["keeps"] and f["began"] < call["began"]}),
        ]

    def may_have_expired(self, call, t):
        return bool(self.age) and t < call["ended"] - self.age

    def unless_expired(self, call, t, promise):
        """A wrong answer about a time that retention may have reached is retention's."""
        return "P34" if self.may_have_expired(call, t) else promise

    def fresh_through(self, call, device):
        """The time of the device's newest entry that was acknowledged 5 s before the call."""
        count = self.saved[device].before(call["began"] - 5 * SECOND)
        return self.script.streams[device][count - 1].t if count else 0


def line_id(line):
    return f"{line['device']}/{line['incarnation']}/{line['seq']}"


def window(answer):
    return micros(answer["window"]["since"]), micros(answer["window"]["until"])


def reasons(answer, device=None):
    return {m["reason"] for m in answer["missing"] if device in (None, m["device"])}


def differences(expected, got):
    """None if the two sets of names are the same."""
    expected, got = set(expected), set(got)
    if expected == got:
        return None
    return f"lacks {sorted(expected - got)[:4]}, and has {sorted(got - expected)[:4]} in excess"
