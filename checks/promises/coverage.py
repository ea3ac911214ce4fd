"""What a run must get out of the cluster, since one that refuses everything breaks no promise."""

from collections.abc import Iterator

from . import fabric, rollouts
from .readers import EXPLAIN, EXPORT, STATUS, TUPLES, WHY
from .record import Attempt

EXPIRY = "an export from which records have expired"
BACK_PRESSURE = "a write of the flood that was turned away"
_OVERWRITE = "an overwrite that was refused"


def _complete(path: str, rack: str | None = None, verdict: str | None = None) -> str:
    return f"a complete answer to {path}" + (f" about rack {rack} with {verdict}" if rack else "")


EVERY_RUN = {
    *(f"an answer to {path}" for path in (EXPLAIN, EXPORT, STATUS)),
    _complete(TUPLES),
    _complete(WHY, fabric.DESTINATION, "cause"),
    _complete(WHY, fabric.DESTINATION, "no_fault"),
    _complete(WHY, rollouts.DESTINATION, "cause"),
    _OVERWRITE,
}

# What the other nodes must give while one is away.
_SERVICES = {"write": "an acknowledgement", "question": "a complete answer", "race": "a winner"}
SERVICES = set(_SERVICES.values())


def service_of(attempt: Attempt) -> str | None:
    served = attempt.status == 200 and (attempt.lines or attempt.reply.get("complete"))
    return _SERVICES.get(attempt.purpose) if served else None


def covered_by(attempt: Attempt) -> Iterator[str]:
    reply = attempt.reply
    if attempt.status == 200:
        yield f"an answer to {attempt.path}"
    if reply.get("complete"):
        yield _complete(attempt.path, attempt.params.get("dst"), reply.get("verdict"))
    if reply.get("incomplete") == "expired":
        yield EXPIRY
    if attempt.outcome == "refused":
        yield _OVERWRITE
    elif attempt.purpose == "flood" and attempt.status in (422, 503):
        yield BACK_PRESSURE
