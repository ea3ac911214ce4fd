"""The devices that write while nodes fail. Each runs on a thread of its own."""

import random
from concurrent.futures import ThreadPoolExecutor

from .api import Api
from .record import Attempt, Json, id_of, now, parse, stamp

RECORDS = "/v1/records"
CONTESTED = "check-contested"
NOBODY = "check-nobody"
LEDGER_KEYS = 4


def progress(device: str, at: int, after_seq: int) -> Json:
    line = {"device": device, "incarnation": 1, "time": stamp(at), "op": "progress"}
    return line | {"after_seq": after_seq}


class Writer:
    """Sends all that is not yet acknowledged, so a retry is a different batch."""

    def __init__(self, api: Api, device: str) -> None:
        self.device = device
        self.lines: list[Json] = []
        self.saved = 0
        self.saved_through = 0
        self._api = api

    def send(self, through: int) -> bool:
        lines = [*self.lines[self.saved :], progress(self.device, through, len(self.lines))]
        if self._post(lines).status != 200:
            return False
        self.saved += len(lines) - 1
        self.saved_through = through
        return True

    def finish(self) -> bool:
        """Whether all that was ever sent is now acknowledged."""
        return self.saved == len(self.lines) or self.send(parse(self.lines[-1]["time"]))

    def _post(self, lines: list[Json]) -> Attempt:
        return self._api.any("write", RECORDS, lines)


class Replayer(Writer):
    """One device of the known fabrics, whose clock is `delay` behind."""

    def __init__(self, api: Api, device: str, script: list[Json], delay: int) -> None:
        super().__init__(api, device)
        self._delay = delay
        self._script = script

    def send_through(self, through: int) -> bool:
        script, lines = self._script, self.lines
        while len(lines) < len(script) and parse(script[len(lines)]["time"]) <= through:
            lines.append(script[len(lines)])
        return self.send(through)

    def step(self) -> None:
        self.send_through(now() - self._delay)


class Ledger(Writer):
    """Rewrites a few keys in real time, citing another ledger's newest record, saved or not."""

    def __init__(self, api: Api, number: int, cited: "Ledger | None") -> None:
        super().__init__(api, f"check-ledger-{number}")
        self._cited = cited
        self._random = random.Random(number)

    def step(self) -> None:
        for _ in range(self._random.randint(1, 3)):
            self._append()
        self.send(now())

    def _append(self) -> None:
        seq = len(self.lines) + 1
        origin: Json = {"op": "insert", "source": {"file": "ledger.conf", "line": seq}}
        if self._cited and self._cited.lines:
            causes = [id_of(self._cited.lines[-1])]
            if self._random.random() < 0.02:
                causes.append(f"{NOBODY}/1/1")
            origin = {"op": "derive", "rule": "copy", "causes": causes}
        self.lines.append(
            {"device": self.device, "incarnation": 1, "seq": seq, "time": stamp(now())}
            | {"relation": "check_entry", "key": {"slot": seq % LEDGER_KEYS}}
            | {"value": {"nonce": self._random.randbytes(8).hex(), "note": "ü\t✓"}}
            | origin
        )


class Flooder(Writer):
    """One of so many that the nodes must turn some away. It offers a batch until it is taken."""

    def __init__(self, api: Api, number: int) -> None:
        super().__init__(api, f"check-flood-{number}")

    def step(self) -> None:
        if self.saved == len(self.lines):
            self.lines += [self._line(self.saved + offset) for offset in range(1, 21)]
        self.finish()

    def _line(self, seq: int) -> Json:
        return (
            {"device": self.device, "incarnation": 1, "seq": seq, "time": stamp(now())}
            | {"op": "insert", "relation": "check_filler", "key": {"seq": seq}}
            | {"value": {"filler": random.randbytes(200).hex()}, "source": "inventory"}
        )

    def _post(self, lines: list[Json]) -> Attempt:
        return self._api.one(random.choice(self._api.nodes), "flood", RECORDS, lines)


class Rivals:
    """Two writers race different contents for one id to two nodes. The loser then tries again."""

    def __init__(self, api: Api) -> None:
        self._api = api
        self._pool = ThreadPoolExecutor(2, "rival")
        self._seq = 1
        self._time = now()
        self._disputed = False

    def finish(self) -> bool:
        """Whether one of them has won the last id."""
        if self._disputed:
            self.step()
        return not self._disputed

    def step(self) -> None:
        line = {"device": CONTESTED, "incarnation": 1, "seq": self._seq, "time": stamp(self._time)}
        line |= {"op": "insert", "relation": "check_claim", "key": {}, "source": "inventory"}
        claims = [line | {"value": {"by": rival}} for rival in ("left", "right")]
        nodes = random.sample(self._api.nodes, 2)
        races = self._pool.map(lambda n, c: self._api.one(n, "race", RECORDS, [c]), nodes, claims)
        losers = [race for race in races if race.status != 200]
        for loser in losers:
            self._api.any("race", RECORDS, loser.lines)
        self._disputed = len(losers) == 2
        if not self._disputed:
            self._seq += 1
            self._time = now()
