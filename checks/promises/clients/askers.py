"""The askers, who move on to another node, and the probes, which each stay with one."""

import json
import random
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode

from ..record import SECOND, Json, iso, now
from ..truth import fabric, ledgers
from ..truth.script import Entry
from .workload import Workload

Question = tuple[str, Json]  # a route and its query
SIMULATED_PAIR: Json = {"src": 1, "dst": 30}


def some_key() -> str:
    return json.dumps(ledgers.skewed_key(random.Random()))


def ago(low: float, high: float) -> int:
    return int(random.uniform(low, high) * SECOND) & ~1


class Askers:
    """The questions that fit any fabric."""

    def __init__(self, work: Workload) -> None:
        self.client, self.script, self.acknowledged = work.client, work.script, work.marked
        self.behind, self.exported = work.script.behind[fabric.REPO], work.fabric.exported
        self.age: int = work.settings["age"]
        self.start: int = work.settings["start"]
        self.reach = 2 * self.age if self.age else 600
        self.repeats: list[Question] = []  # whose answers were complete, with their stated windows
        self.shown: deque[str] = deque(maxlen=50)

    def moment(self, behind: int = 0) -> int:
        """Mostly a recent time. With retention, often one near the oldest that is kept."""
        age, start = self.age, self.start
        spans = [(0, 1), (0, 8), (0, self.reach), (age, 2 * age) if age else (0, 30)]
        t = now() - ago(*random.choice(spans))
        return ((t if t > start else random.randrange(start, now())) - behind) | 1

    def ask_any_node(self, query: Json, timed: bool = True) -> None:
        began = now()
        call = self.client.any_node("why", query)
        failure: str | None = f"status {call['status']}: {call['text'][:200]}"
        if call["status"] == 200:
            answer = json.loads(call["text"])
            failure = None if answer["complete"] else f"incomplete: {answer['missing']}"
            self.remember("why", query, answer)
        if timed:
            self.client.record.add(
                "wait", what="question", began=began, ended=now(), failure=failure
            )

    def ask(self, node: str, kind: Callable[[], Question | None]) -> None:
        if (question := kind()) and (answer := self.client.get(node, *question)):
            self.remember(*question, answer)

    def remember(self, route: str, query: Json, answer: Json) -> None:
        if route in ("why", "packets", "traffic") and answer["complete"]:
            self.repeats.append((route, query | answer["window"]))
        if route == "explain":
            self.shown.extend(vertex["id"] for vertex in answer["vertices"][-1:])

    def repeat(self) -> Question | None:
        recent = self.repeats[-random.choice([20, 10**6]) :]
        return random.choice(recent) if recent else None

    def tuples(self) -> Question:
        device, until = random.choice(list(ledgers.RATES)), self.moment()
        query = {"device": device, "relation": "entry", "limit": random.choice([20, 1000, 1000])}
        if random.random() < 0.4:
            query["key"] = some_key()
        if random.random() < 0.8:
            query["until"] = iso(until)
            if random.random() < 0.3:
                query["since"] = iso(until - ago(0, 2))
        return "tuples", query

    def entry_at(self, t: int) -> Entry:
        device = random.choice(list(ledgers.RATES))
        return self.script.streams[device][max(0, self.script.count_through(device, t) - 1)]

    def by_id(self) -> Question:
        return "explain", {"id": self.entry_at(self.moment()).id}

    def shown_before(self) -> Question | None:
        return ("explain", {"id": random.choice(self.shown)}) if self.shown else None

    def by_key(self) -> Question:
        query = {"device": random.choice(list(ledgers.RATES)), "relation": "entry"}
        query["key"] = some_key()
        return "explain", query | ({"at": iso(self.moment())} if random.random() < 0.8 else {})

    def export(self) -> Question:
        device = random.choice([*ledgers.RATES, *self.exported, "rival"])
        if device == "rival":
            return "export", {"device": device}
        saved = self.script.count_through(device, now() - self.script.behind[device])
        first = self.script.streams[device][max(0, saved - random.randint(1, 300))]
        return "export", {"device": device, "from": first.id}

    def status(self) -> Question:
        return "status", {}


class FabricAskers(Askers):
    """Those about the eleven racks, and about the simulator's packets."""

    def __init__(self, work: Workload, simulating_since: Callable[[], int]) -> None:
        assert isinstance(work.fabric, fabric.Fabric)
        super().__init__(work)
        self.fabric, self.stop, self.simulating_since = work.fabric, work.stop, simulating_since
        self.simulated: list[Question] = []
        self.evidence: list[Path] = []

    def window(self, until: int) -> Json:
        first = (self.start - self.behind - 4 * SECOND) | 1
        return {
            "since": iso(max(first, until - ago(0.2, random.choice([3, 15])))),
            "until": iso(until),
        }

    def on_call(self) -> None:
        """Asks about acknowledged time, on pairs whose devices are all well, and times the wait."""
        while not self.stop.is_set():
            src, dst = random.choice([*fabric.PROMPT, fabric.STANDING, fabric.HEALTHY])
            window = self.window(self.acknowledged() - ago(1.2, 5))
            self.ask_any_node({"src": src, "dst": dst} | window)
            time.sleep(random.uniform(0.1, 0.3))

    def probe(self, node: str) -> None:
        kinds = [self.why] * 4 + [self.repeat, self.tuples, self.by_id, self.by_key] * 2
        kinds += [self.export, self.status, self.changes, self.traffic, self.traffic]
        while not self.stop.is_set():
            question = node in self.client.members and random.choice(kinds)()
            if question:
                answer = self.client.get(node, *question)
                if answer and (random.random() < 0.2 or question in self.simulated):
                    self.remember(*question, answer)
            time.sleep(random.uniform(0.5, 1.5) * len(self.client.members) / 80)

    def lists(self) -> None:
        """Each of these diagnoses every pair, so only one is asked at a time."""
        while not self.stop.is_set():
            if question := random.choice([self.losses, self.impact])():
                self.client.get(random.choice(self.client.members), *question)
            time.sleep(0.5)

    def save_evidence(self, folder: Path) -> None:
        while not self.stop.wait(1):
            query = random.choice([self.why, self.why, self.traffic])()
            if query and query[0] == "why":
                status, text, _ = self.client.send(
                    random.choice(self.client.members), f"/v1/evidence?{urlencode(query[1])}"
                )
                if status == 200:
                    self.evidence.append(folder / f"evidence-{len(self.evidence)}.json")
                    self.evidence[-1].write_text(text)

    def why(self) -> Question:
        pair = random.choice(fabric.PAIRS)
        query, until = {"src": pair[0], "dst": pair[1]}, self.moment(self.behind)
        if random.random() < 0.2 and not self.behind:
            return "why", query | {"since": f"{random.randint(6, 15)}s"}
        repairs = [e.repair for e in self.fabric.episodes if pair in e.pairs and e.repair < until]
        if repairs and random.random() < 0.1:
            until = repairs[-1] + 1  # just as the line is taken back
        return "why", query | self.window(until)

    def changes(self) -> Question:
        return "changes", self.window(self.moment(self.behind)) | {
            "limit": random.choice([5, 1000])
        }

    def losses(self) -> Question:
        return "losses", self.window(self.moment(self.behind) - 3 * SECOND) | {
            "limit": random.choice([2, 100, 100])
        }

    def impact(self) -> Question | None:
        until = self.moment(self.behind) - 3 * SECOND
        changes = [e.change for e in self.fabric.episodes if e.change] + self.fabric.innocent
        near = [change for change in changes if until - 10 * SECOND < change.t < until - SECOND]
        return ("impact", self.window(until) | {"change": random.choice(near).id}) if near else None

    def traffic(self) -> Question | None:
        """Questions about the simulator's packets. Their truth is that they never change."""
        began = self.simulating_since()
        if not began or now() < began + 8 * SECOND:
            return None
        if len(self.simulated) < 12 or random.random() < 0.15:
            until = now() - ago(0, 4)
            window = {"since": iso(until - ago(1, 4)), "until": iso(until)}
            self.simulated.append(
                (random.choice(["why", "packets", "traffic"]), SIMULATED_PAIR | window)
            )
        return random.choice(self.simulated[-random.choice([3, 10**6]) :])
