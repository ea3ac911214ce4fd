"""The clients that ask while nodes fail. They judge nothing: the record is judged afterwards."""

import bisect
import json
import random
from collections import defaultdict, deque
from collections.abc import Sequence

from . import fabric, rollouts
from .api import Api
from .record import SECOND, Attempt, Run, id_of, now, stamp
from .writers import CONTESTED, LEDGER_KEYS, Ledger, Replayer

WHY, EXPLAIN, EXPORT, STATUS = "/v1/why", "/v1/explain", "/v1/export", "/v1/status"
TUPLES = "/v1/tuples"
# Past the 0.25 s in which a deny or a discard settles.
SETTLED = 300_000
# Past the 5 s in which a missing route may yet prove to be a transient.
ROUTE_SETTLED = 6 * SECOND


class Readers:
    def __init__(
        self,
        api: Api,
        run: Run,
        delay: int,
        replayers: Sequence[Replayer],
        ledgers: Sequence[Ledger],
    ) -> None:
        self._api = api
        self._start = run.fabric_start
        self._retention = run.retention or 0
        self._delay = delay
        self._replayers = replayers
        self._ledgers = ledgers
        self._answered: deque[dict[str, str]] = deque(maxlen=200)
        self._shown: deque[str] = deque(maxlen=50)
        self._early: dict[str, deque[tuple[str, dict[str, str]]]] = defaultdict(
            lambda: deque(maxlen=30)
        )

    def question(self) -> None:
        """The engineer's question. All that it needs is acknowledged, so it may not fail."""
        self._note(self._api.any("question", WHY, **self._window(self._acknowledged() - SETTLED)))

    def question_about_a_rollout(self) -> None:
        """The same of the slow fabric, but its outages outlast a short retention."""
        window = self._rollout_window(self._acknowledged() - ROUTE_SETTLED)
        self._note(self._api.any("probe" if self._retention else "question", WHY, **window))

    def probe_rollout(self, node: str) -> None:
        """Asks about now, any earlier time, or just as a device takes a step of a rollout."""
        newest = self._acknowledged()
        until = random.randint(self._start + 2 * SECOND, newest)
        outage = rollouts.outage_of(self._start, (until - self._start) // rollouts.ROUND)
        rollout = random.choice([outage.removal, outage.repair])
        step = random.choice([rollout.line, rollout.controller, *rollout.switches.values()])
        on_a_step = min(newest, step + random.choice([-1, 0, 1, 30_000]))
        until = random.choice([now() - self._delay, newest, until, on_a_step, on_a_step])
        self._ask(node, WHY, **self._rollout_window(until))

    def probe_expiry(self, node: str) -> None:
        """Makes each kind of read about the times that a sweep is passing."""
        at = now() - int(self._retention * random.uniform(0.8, 1.8))
        ledger = random.choice(self._ledgers)
        table = {"device": ledger.device, "relation": "check_entry"}
        key = json.dumps({"slot": random.randrange(LEDGER_KEYS)})
        seq = 1 + bisect.bisect(ledger.lines, stamp(at), key=lambda line: line["time"])
        first = f"{ledger.device}/1/{seq}"
        path, params = random.choice(
            [
                *[(TUPLES, table | {"until": stamp(at)})] * 8,
                *[(TUPLES, table | {"since": stamp(at - SECOND), "until": stamp(at)})] * 4,
                *[(EXPLAIN, table | {"key": key, "at": stamp(at)})] * 4,
                *[(EXPLAIN, {"id": first}), (WHY, self._window(at))] * 2,
                (EXPORT, {"device": ledger.device, "from": first}),
            ]
        )
        self._ask(node, path, **params)

    def probe(self, node: str) -> None:
        """Asks one node, whatever state it is in, something that a stale node would get wrong."""
        ledger = random.choice(self._ledgers)
        choice = random.random()
        if choice < 0.05:
            self._ask(node, WHY, **self._window_on_an_edge())
        elif choice < 0.2:
            self._ask(node, WHY, **self._window(now() - self._delay - random.randrange(SECOND)))
        elif choice < 0.35 and self._answered:
            self._ask(node, WHY, **random.choice(self._answered))
        elif choice < 0.38:
            self._ask(node, WHY, **self._window(self._acknowledged()) | {"dst": fabric.MUTE_RACK})
        elif choice < 0.42:
            self._ask(node, STATUS)
        elif choice < 0.55:
            key = json.dumps({"slot": random.randrange(LEDGER_KEYS)})
            self._ask(node, EXPLAIN, device=ledger.device, relation="check_entry", key=key)
        elif choice < 0.65 and self._shown:
            self._ask(node, EXPLAIN, id=random.choice(self._shown))
        elif choice < 0.87 and ledger.lines:
            back = random.choice([1, random.randint(1, 200), random.randint(1, len(ledger.lines))])
            self._ask(node, EXPLAIN, id=id_of(ledger.lines[-min(back, len(ledger.lines))]))
        elif choice < 0.9:
            self._ask(node, EXPORT, device=CONTESTED)
        else:
            first = f"{ledger.device}/1/{max(1, ledger.saved - 10)}"
            self._ask(node, EXPORT, device=ledger.device, **{"from": first})

    def probe_cache(self, node: str) -> None:
        """Asks about this instant, which no mark has reached, and the same again seconds later.

        A node that kept its first result would be wrong the second time.
        """
        early = self._early[node]
        if early and random.random() < 0.6:
            path, params = random.choice(early)
        else:
            path, params = self._about_now()
            early.append((path, params))
        self._ask(node, path, **params)

    def probe_late_rack(self, node: str) -> None:
        joined, until = self._start + fabric.LATE_RACK_AFTER, self._acknowledged() - SECOND
        if until > joined + SECOND:
            window = {"since": stamp(until - SECOND // 2), "until": stamp(until)}
            self._ask(node, WHY, src=fabric.SOURCE, dst=fabric.LATE_RACK, **window)

    def _about_now(self) -> tuple[str, dict[str, str]]:
        at = now()
        table = {"device": random.choice(self._ledgers).device, "relation": "check_entry"}
        key = json.dumps({"slot": random.randrange(LEDGER_KEYS)})
        return random.choice(
            [
                (WHY, self._window(at - self._delay)),
                (EXPLAIN, table | {"key": key, "at": stamp(at)}),
                (TUPLES, table | {"until": stamp(at)}),
                (TUPLES, table | {"since": stamp(at - SECOND), "until": stamp(at)}),
            ]
        )

    def _ask(self, node: str, path: str, /, **params: str) -> None:
        self._note(self._api.one(node, "probe", path, **params))

    def _acknowledged(self) -> int:
        return min(replayer.saved_through for replayer in self._replayers)

    def _window(self, until: int) -> dict[str, str]:
        since = max(self._start + SECOND, until - random.randint(SECOND // 2, 3 * SECOND))
        pair = {"src": fabric.SOURCE, "dst": fabric.DESTINATION}
        return pair | {"since": stamp(since), "until": stamp(until)}

    def _rollout_window(self, until: int) -> dict[str, str]:
        since = max(self._start + SECOND, until - random.randint(SECOND // 2, 25 * SECOND))
        pair = {"src": rollouts.SOURCE, "dst": rollouts.DESTINATION}
        return pair | {"since": stamp(since), "until": stamp(until)}

    def _window_on_an_edge(self) -> dict[str, str]:
        """Begins while a fault or its repair is on its way from the config to the switch."""
        window = self._window(self._acknowledged())
        spell = fabric.latest_spell(self._start, self._start, self._acknowledged() - fabric.ROUND)
        if spell:
            edge = random.choice([spell.began, spell.ended]) - random.randint(1, 2500)
            window |= {"since": stamp(edge), "until": stamp(edge + SECOND // 2)}
        return window

    def _note(self, attempt: Attempt) -> None:
        reply = attempt.reply
        if attempt.path == WHY and reply.get("complete"):
            self._answered.append(attempt.params | reply["window"])
        if attempt.path == EXPLAIN:
            self._shown.extend(vertex["id"] for vertex in reply.get("vertices", [])[-1:])
