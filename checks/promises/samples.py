"""Requests and honest replies, from which the tests make their records."""

import copy

from . import fabric
from .readers import EXPLAIN, EXPORT, WHY
from .record import SECOND, Attempt, Json, id_of, stamp
from .writers import RECORDS

LEDGER = "check-ledger-0"


def line(seq: int, device: str = LEDGER, **fields: object) -> Json:
    identity = {"device": device, "incarnation": 1, "seq": seq, "time": stamp(seq)}
    return (
        identity
        | {"op": "insert", "relation": "r", "key": {"slot": 0}, "value": {}, "causes": []}
        | fields
    )


def vertex(record: Json) -> Json:
    return record | {"id": id_of(record)}


def write(second: float, lines: list[Json], status: int = 200, **reply: object) -> Attempt:
    at = int(second * SECOND)
    body = reply or {"acknowledged": len(lines) if status == 200 else 0}
    return Attempt("write", at, "a", RECORDS, {}, lines, at, at + 1000, status, body)


def read(second: float, path: str, params: dict[str, str], reply: Json) -> Attempt:
    at = int(second * SECOND)
    return Attempt("probe", at, "a", path, params, [], at, at + 1000, 200, copy.deepcopy(reply))


def export(second: float, device: str, lines: list[Json]) -> Attempt:
    page = {"lines": lines, "next": None, "incomplete": None}
    attempt = read(second, EXPORT, {"device": device}, page)
    attempt.purpose = "audit"
    return attempt


def explain(second: float, params: dict[str, str], *records: Json) -> Attempt:
    proof = {"roots": [id_of(records[-1])], "vertices": [*map(vertex, records)]}
    return read(second, EXPLAIN, params, {"complete": True, "missing": [], "lagging": []} | proof)


def omit(attempt: Attempt, reason: str) -> None:
    attempt.reply |= {"complete": False, "vertices": []}
    attempt.reply["missing"] = [{"device": LEDGER, "reason": reason}]


def why(second: float, cause: Json) -> Attempt:
    """About round 1, in which line 1 denies everything from 2.5 s to 3.5 s."""
    window = {"since": stamp(2 * SECOND), "until": stamp(4 * SECOND)}
    loss = {"symptom": "acl_deny", "at": [fabric.TOR_B], "share": 1.0}
    loss |= {"began": stamp(2_500_000), "ended": stamp(3_500_000)}
    answer = {"verdict": "cause", "complete": True, "missing": [], "window": window, "loss": loss}
    answer["causes"] = [{"file": "faults.conf", "line": 1, "vertex": id_of(cause)}]
    answer["vertices"] = [vertex(cause)]
    return read(second, WHY, {"dst": fabric.DESTINATION} | window, answer)
