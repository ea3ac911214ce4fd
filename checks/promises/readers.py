"""The clients that ask while nodes fail. They judge nothing: the record is judged afterwards."""

import json
import random
from collections import defaultdict, deque
from collections.abc import Sequence

from . import fabric
from .api import Api
from .record import SECOND, Attempt, id_of, now, stamp
from .writers import CONTESTED, FABRIC_DELAY, LEDGER_KEYS, Ledger, Replayer

WHY, EXPLAIN, EXPORT, STATUS = "/v1/why", "/v1/explain", "/v1/export", "/v1/status"
TUPLES = "/v1/tuples"
# Past the 0.25 s in which a deny or a discard settles.
SETTLED = 300_000


class Readers:
    def __init__(
        self, api: Api, start: int, replayers: Sequence[Replayer], ledgers: Sequence[Ledger]
    ) -> None:
        self._api = api
        self._start = start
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

    def probe(self, node: str) -> None:
        """Asks one node, whatever state it is in, something that a stale node would get wrong."""
        ledger = random.choice(self._ledgers)
        choice = random.random()
        if choice < 0.05:
            self._ask(node, WHY, **self._window_on_an_edge())
        elif choice < 0.2:
            self._ask(node, WHY, **self._window(now() - FABRIC_DELAY - random.randrange(SECOND)))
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

    def _about_now(self) -> tuple[str, dict[str, str]]:
        at = now()
        table = {"device": random.choice(self._ledgers).device, "relation": "check_entry"}
        key = json.dumps({"slot": random.randrange(LEDGER_KEYS)})
        return random.choice(
            [
                (WHY, self._window(at - FABRIC_DELAY)),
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


def audit_status(api: Api, node: str) -> bool:
    return bool(api.one(node, "audit", STATUS).reply.get("complete"))


def audit(api: Api, node: str, device: str) -> bool:
    """Reads all of a device from one node. False if the node could not say that it was all."""
    page = {"from": f"{device}/1/1"}
    while True:
        attempt = api.one(node, "audit", EXPORT, device=device, **page)
        if attempt.status != 200 or attempt.reply["incomplete"]:
            return False
        if not attempt.reply["next"]:
            return True
        page = {"from": attempt.reply["next"]}
