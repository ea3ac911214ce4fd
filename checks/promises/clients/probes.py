"""The askers of a trial. They aim at the moments of the timetable that a node could get wrong."""

import random
from bisect import bisect
from collections import deque
from collections.abc import Callable
from functools import partial

from ..record import SECOND, Json, iso, now
from ..truth import ledgers
from ..truth.timetable import LATE, LATE_AFTER, MUTE, QUICK, ROUND, SLOW, Timetable
from .askers import Askers, Question, ago, some_key

SETTLED = 300_000  # past the 0.25 s in which a deny or a discard settles
ROUTE_SETTLED = 6 * SECOND  # past the 5 s in which a missing route may prove to be a transient


def why(pair: tuple[int, int], since: int, until: int) -> Question:
    return "why", {"src": pair[0], "dst": pair[1], "since": iso(since), "until": iso(until)}


def repair_questions(timetable: Timetable) -> list[Question]:
    """They end just after each step of two repairs, one of which follows a harmless deploy."""
    return [
        why(SLOW, outage.cause.t - SECOND, step + 1)
        for outage in timetable.outages[:2]
        for step in timetable.steps
        if outage.repair <= step <= outage.ended
    ]


class Probes:
    def __init__(self, askers: Askers, timetable: Timetable) -> None:
        self.askers, self.timetable, self.acknowledged = askers, timetable, askers.acknowledged

    def on_call(self) -> list[tuple[float, Callable[[], object]]]:
        """Steps, each with its period. All that they need is acknowledged, so none may fail."""
        ask = self.askers.ask_any_node
        timed = not self.askers.age  # a slow outage outlasts a short retention
        return [
            *[(0.2, lambda: ask(self.ending(QUICK, self.acknowledged() - SETTLED)[1]))] * 4,
            (0.2, lambda: ask(self.ending(SLOW, self.acknowledged() - ROUTE_SETTLED)[1], timed)),
        ]

    def of_a_node(self) -> list[tuple[float, Callable[[], Question | None]]]:
        kinds: list[tuple[float, Callable[[], Question | None]]] = [(0.2, self.anything)] * 2
        kinds += [(0.2, partial(self.now_and_later, deque(maxlen=30)))]
        kinds += [(0.2, self.rollout), (0.5, self.late_rack)]
        return [*kinds, (0.01, self.expiring)] if self.askers.age else kinds

    def ending(self, pair: tuple[int, int], until: int) -> Question:
        since = until - ago(0.5, 25 if pair == SLOW else 3)
        return why(pair, max(self.timetable.first, since), until)

    def anything(self) -> Question | None:
        askers = self.askers
        shares: dict[Callable[[], Question | None], int] = {
            self.edge: 5,
            lambda: self.ending(QUICK, now() - askers.behind - ago(0, 1)): 15,
            askers.repeat: 15,
            lambda: self.ending(MUTE, self.acknowledged()): 3,
            askers.status: 4,
            lambda: ("nodes", {}): 2,
            lambda: ("explain", self.key()): 13,
            askers.shown_before: 10,
            askers.by_id: 22,
            askers.export: 13,
        }
        return random.choices(list(shares), list(shares.values()))[0]()

    def edge(self) -> Question:
        """Begins while a fault or its repair is on its way from the config to the switch."""
        until = self.acknowledged() - ROUND
        last = [e for e in self.timetable.spells(until - 3 * ROUND, until) if QUICK in e.pairs][-1]
        since = random.choice([last.began, last.ended]) - random.randint(1, 2500)
        return why(QUICK, since, since + SECOND // 2)

    def rollout(self) -> Question:
        """About now, any earlier time, or just as a device takes its step of a slow rollout."""
        newest, steps = self.acknowledged(), self.timetable.steps
        earlier = random.randint(self.timetable.first + SECOND, newest)
        step = random.choice(steps[: bisect(steps, newest)]) + random.choice([-1, 0, 1, 30_000])
        ends = [now() - self.askers.behind, newest, earlier, *[min(newest, step)] * 2]
        return self.ending(SLOW, random.choice(ends))

    def late_rack(self) -> Question | None:
        joined, until = self.timetable.start + LATE_AFTER, self.acknowledged() - SECOND
        return why(LATE, until - SECOND // 2, until) if until > joined + SECOND else None

    def table(self) -> Json:
        return {"device": random.choice(list(ledgers.RATES)), "relation": "entry"}

    def key(self) -> Json:
        return self.table() | {"key": some_key()}

    def about(self, t: int) -> list[Question]:
        listing = self.table() | {"limit": 1000, "until": iso(t)}
        return [
            self.ending(QUICK, t - self.askers.behind),
            ("explain", self.key() | {"at": iso(t)}),
            ("tuples", listing),
            ("tuples", listing | {"since": iso(t - SECOND)}),
        ]

    def now_and_later(self, asked: deque[Question]) -> Question:
        """About this instant, which no mark has reached, and the same again seconds later.

        A node that kept its first result would be wrong the second time.
        """
        if asked and random.random() < 0.6:
            return random.choice(asked)
        asked.append(random.choice(self.about(now() | 1)))
        return asked[-1]

    def expiring(self) -> Question | None:
        """Each kind of read, about the times that a sweep is passing."""
        t = (now() - ago(0.8 * self.askers.age, 1.8 * self.askers.age)) | 1
        if t < self.askers.start + SECOND:
            return None
        entry = self.askers.entry_at(t)
        export = "export", {"device": entry.line["device"], "from": entry.id}
        questions = [*self.about(t), ("explain", {"id": entry.id}), export]
        return random.choices(questions, [2, 4, 8, 4, 2, 1])[0]
