"""How long writers and askers waited during each fault."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterator

from .readers import STATUS
from .record import SECOND, Attempt, Fault

LIMIT = SECOND
# Clients feel a node's return for a moment, too.
AFTERMATH = 2 * SECOND


@dataclasses.dataclass
class Stalls:
    """Of the calls that overlapped one fault, or none."""

    fault: Fault | None
    writes: int = 0
    longest_write: int = 0
    questions: int = 0
    longest_question: int = 0
    failed: list[Attempt] = dataclasses.field(default_factory=list)
    partial_statuses: list[Attempt] = dataclasses.field(default_factory=list)

    @property
    def is_limited(self) -> bool:
        """Whether the limit applies: all is well, or one node is killed, paused or restarted."""
        fault = self.fault
        return not fault or (len(fault.nodes) == 1 and fault.kind in ("kill", "pause", "restart"))

    def __str__(self) -> str:
        return f"{self.fault.kind} {','.join(self.fault.nodes)}" if self.fault else "no fault"


def measure(attempts: list[Attempt], faults: list[Fault]) -> list[Stalls]:
    rows = [Stalls(fault) for fault in faults]
    calm = Stalls(None)

    def during(began: int, ended: int) -> list[Stalls]:
        hit = [r for r in rows if r.fault and r.fault.began <= ended]
        hit = [r for r in hit if r.fault and began <= r.fault.ended + AFTERMATH]
        return [row for row in hit if not row.is_limited] or hit or [calm]

    calls: dict[int, list[Attempt]] = defaultdict(list)
    for attempt in attempts:
        if attempt.purpose in ("write", "question"):
            calls[attempt.call].append(attempt)
        elif attempt.path == STATUS and attempt.status == 200 and not attempt.reply["complete"]:
            rows_hit = during(attempt.sent, attempt.done)
            if not any(row.fault and attempt.node in row.fault.nodes for row in rows_hit):
                rows_hit[0].partial_statuses.append(attempt)
    # A device's wait runs on through failed calls, until one is acknowledged.
    waiting_since: dict[str, int] = {}
    for tries in calls.values():
        answered = [attempt for attempt in tries if attempt.status == 200]
        last = min(answered, key=_done) if answered else max(tries, key=_done)
        began = tries[0].sent
        if last.lines:
            device = last.lines[0]["device"]
            began = waiting_since.setdefault(device, began)
            if answered:
                del waiting_since[device]
        for row in during(began, last.done):
            if last.lines:
                row.writes += 1
                row.longest_write = max(row.longest_write, last.done - began)
            else:
                row.questions += 1
                row.longest_question = max(row.longest_question, last.done - began)
                if not last.reply.get("complete"):
                    row.failed.append(last)
    return [calm, *rows]


def _done(attempt: Attempt) -> int:
    return attempt.done


def violations(rows: list[Stalls]) -> Iterator[str]:
    """Where the limit applies, nothing fails, is partial or takes a second."""
    for row in rows:
        if not row.is_limited:
            continue
        if row.failed:
            first = row.failed[0]
            reason = first.reply.get("missing") or first.reply
            yield f"{row}: {len(row.failed)} questions failed, first {first}: {reason}"
        for status in row.partial_statuses:
            yield f"{row}: a sound node's list is partial in {status}"
        for what, wait in ("a write", row.longest_write), ("a question", row.longest_question):
            if wait >= LIMIT:
                yield f"{row}: {what} waited {wait // 1000} ms"
