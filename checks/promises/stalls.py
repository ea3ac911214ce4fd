"""How long writers and askers waited during each fault."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterator

from .readers import STATUS
from .record import SECOND, VISIBLE_AFTER, Attempt, Fault, id_of

LIMIT = SECOND
# Clients feel a node's return for a moment, too.
AFTERMATH = 2 * SECOND
# The limit holds through these faults of one node, and through planned changes.
LIMITED_FAULTS = ("kill", "pause", "restart", "freeze", "step_clock")
PLANNED_CHANGES = ("add", "drain", "remove", "node_restart", "rotate")
# Any two replicas decide a disputed id, so through these too.
RIVALS_GO_ON = ("power_loss", "cut_off", "slow_disk", "full_disk")


@dataclasses.dataclass
class Stalls:
    """Of the calls that overlapped one fault, or none."""

    fault: Fault | None
    writes: int = 0
    longest_write: int = 0
    questions: int = 0
    longest_question: int = 0
    longest_dispute: int = 0
    failed: list[Attempt] = dataclasses.field(default_factory=list)
    partial_statuses: list[Attempt] = dataclasses.field(default_factory=list)

    @property
    def is_limited(self) -> bool:
        fault = self.fault
        return not fault or fault.kind in PLANNED_CHANGES or self.is_one_node(LIMITED_FAULTS)

    @property
    def rivals_go_on(self) -> bool:
        return self.is_limited or self.is_one_node(RIVALS_GO_ON)

    def is_one_node(self, kinds: tuple[str, ...]) -> bool:
        return self.fault is not None and len(self.fault.nodes) == 1 and self.fault.kind in kinds

    def __str__(self) -> str:
        return str(self.fault or "no fault")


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
    for began, ended in _disputes(attempts):
        for row in during(began, ended):
            row.longest_dispute = max(row.longest_dispute, ended - began)
    return [calm, *rows]


def _disputes(attempts: list[Attempt]) -> Iterator[tuple[int, int]]:
    """For each id that the rivals raced: when they began, and when one won, lost or gave up."""
    races: dict[str, list[Attempt]] = defaultdict(list)
    for attempt in attempts:
        if attempt.purpose == "race":
            races[id_of(attempt.lines[0])].append(attempt)
    for tries in races.values():
        decided = [attempt.done for attempt in tries if attempt.outcome != "unknown"]
        yield tries[0].sent, min(decided, default=tries[-1].done)


def _done(attempt: Attempt) -> int:
    return attempt.done


def standstills(rows: list[Stalls]) -> Iterator[str]:
    """What no machine is slow enough to excuse."""
    for row in rows:
        for service in row.fault.withheld if row.fault else []:
            yield f"{row}: there never was {service}"
        # A dispute is a write and its repeat, so a slow machine shows in the plain writes too.
        if row.rivals_go_on and row.longest_dispute >= VISIBLE_AFTER + 2 * row.longest_write:
            yield f"{row}: the rivals waited {row.longest_dispute // 1000} ms"


def violations(rows: list[Stalls]) -> Iterator[str]:
    """Where the limit applies, nothing fails, is partial or takes a second."""
    for row in rows:
        if row.rivals_go_on and row.longest_dispute >= VISIBLE_AFTER:
            yield f"{row}: the rivals waited {row.longest_dispute // 1000} ms"
        # Too many writes may not starve the questions.
        if row.failed and (row.is_limited or (row.fault and row.fault.kind == "overload")):
            first = row.failed[0]
            reason = first.reply.get("missing") or first.reply
            yield f"{row}: {len(row.failed)} questions failed, first {first}: {reason}"
        if not row.is_limited:
            continue
        for status in row.partial_statuses:
            yield f"{row}: a sound node's list is partial in {status}"
        for what, wait in ("a write", row.longest_write), ("a question", row.longest_question):
            if wait >= LIMIT:
                yield f"{row}: {what} waited {wait // 1000} ms"
