"""What a trial must get out of its cluster, since one that refuses everything breaks no promise."""

import json
from collections.abc import Iterator

from ..record import Json
from ..truth.timetable import QUICK, SLOW

EXPIRY = "an export from which records have expired"
BACK_PRESSURE = "a write of the flood that was turned away"
OVERWRITE = "an overwrite that was refused"
SERVICES = {"write": "an acknowledgement", "question": "a complete answer", "duel": "a winner"}


def complete(route: str, rack: int | None = None, verdict: str | None = None) -> str:
    return f"a complete {route}" + (f" about rack {rack} with {verdict}" if rack else "")


EVERY_TRIAL = {
    *(f"an answer to {route}" for route in ("explain", "export", "status")),
    complete("tuples"),
    complete("why", QUICK[1], "cause"),
    complete("why", QUICK[1], "no_fault"),
    complete("why", SLOW[1], "cause"),
    OVERWRITE,
}


def covered_by(call: Json) -> Iterator[str]:
    reply = json.loads(call["text"]) if call["status"] in (200, 422) else {}
    if call["status"] == 200:
        yield f"an answer to {call['route']}"
    if reply.get("complete"):
        yield complete(call["route"], call["query"].get("dst"), reply.get("verdict"))
    if reply.get("incomplete") == "expired":
        yield EXPIRY
    if (reply.get("refusal") or {}).get("bad"):
        yield OVERWRITE
    elif call.get("flood") and call["status"] in (422, 503):
        yield BACK_PRESSURE


class Coverage:
    """Follows the record as it grows, so that a slow machine takes longer and checks no less."""

    def __init__(self) -> None:
        self.wanted = set(EVERY_TRIAL)
        self.seen: set[str] = set()
        self.served: dict[str, int] = {}

    def note(self, event: Json) -> None:
        if event["event"] == "call":
            self.seen.update([*covered_by(event)])
        elif event["event"] == "wait" and not event["failure"]:
            self.served[event["what"]] = event["began"]
        elif event["event"] == "duel" and event["settled"]:
            self.served["duel"] = event["began"]

    def lacking(self) -> list[str]:
        return sorted(self.wanted - self.seen)

    def withheld(self, since: int) -> list[str]:
        """What no request that was sent since then has got."""
        return [words for kind, words in SERVICES.items() if self.served.get(kind, 0) < since]
