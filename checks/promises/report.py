"""Judges a run's folder, and prints what was found."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from . import coverage, stalls
from .checkers import CHECKERS
from .history import History
from .load import Stretch, read_stretches
from .operations import no_errors, recovers, runbooks
from .readers import WHY
from .record import Fault, Run, read_attempts, read_faults
from .truth import slow_repairs

# The simulator also reads back during the run, from any node, and does not know when all were off.
# Its complaints after the run name the node that was asked.
_UNANSWERED_IN_RUN = re.compile(
    r"durable: the acknowledged record \S+ cannot be read: no node answered \(.*\)"
)
_NODE_GONE = re.compile(r"durable: (\S+) cannot be checked after the run: .*")
_BEHIND_SCHEDULE = re.compile(r"the .* s behind the scenario's (traffic|changes)")


def judge(folder: Path, timed: bool) -> bool:
    """Unless `timed`, nothing that depends on the machine's speed is held against the cluster."""
    run, faults = Run.read(folder), read_faults(folder)
    history = History(read_attempts(folder), run, faults)
    rows = stalls.measure(history.attempts, faults)
    _print_coverage(history)
    _print_stalls(rows)
    checkers = [*CHECKERS, slow_repairs, recovers, no_errors, runbooks]
    found = {checker.__name__: list(checker(history)) for checker in checkers}
    found["available"] = list(stalls.violations(rows) if timed else stalls.standstills(rows))
    found["exercised"] = list(unexercised(history))
    if run.loaded:
        found["load"] = list(load_violations(folder, run, faults, timed))
    print()
    for name, violations in found.items():
        print(f"{name:18} {f'VIOLATED {len(violations)} times' if violations else 'held'}")
        for violation in violations[:5]:
            print(f"    {violation}")
    (folder / "violations.json").write_text(json.dumps(found, indent=1))
    return not any(found.values())


def _print_coverage(history: History) -> None:
    outcomes = Counter(write.outcome for write in history.writes)
    print(f"write attempts: {dict(outcomes)}; {len(history.acknowledged)} records acknowledged")
    print(f"replies: {dict(Counter(read.path for read in history.reads))}")
    print(f"verdicts: {dict(Counter(read.reply['verdict'] for read in history.reads_of(WHY)))}")


def _print_stalls(rows: list[stalls.Stalls]) -> None:
    print("\n writes  longest ms  questions  longest ms  failed  rivals ms  during")
    for row in rows:
        print(
            f"{row.writes:7} {row.longest_write // 1000:11} {row.questions:10}"
            f" {row.longest_question // 1000:11} {len(row.failed):7}"
            f" {row.longest_dispute // 1000:10}  {row}"
        )


def unexercised(history: History) -> Iterator[str]:
    wanted = coverage.EVERY_RUN | ({coverage.EXPIRY} if history.run.retention else set())
    if any(fault.kind == "overload" for fault in history.faults):
        wanted.add(coverage.BACK_PRESSURE)
    for lacking in sorted(wanted.difference(*map(coverage.covered_by, history.attempts))):
        yield f"there never was {lacking}"


def load_violations(folder: Path, run: Run, faults: list[Fault], timed: bool) -> Iterator[str]:
    """The simulator scores its own questions, and at its end reads back the agents' records."""
    stretches = read_stretches(folder)
    for fault in faults:
        if not any(_covers(stretch, fault) for stretch in stretches):
            yield f"{fault} outlasted the load, so the simulator's reading back proves nothing"
    for stretch in stretches:
        path = folder / f"{stretch.name}.json"
        if not path.exists():
            yield f"the simulator wrote no report: see {stretch.name}.log"
            continue
        report = json.loads(path.read_text())
        rates = {name: round(report[name] or 0) for name in ("changes_per_s", "packets_per_s")}
        print(f"\n{stretch.name}: {rates}; questions: {report['questions']}")
        if report["questions"]["wrong"]:
            yield f"{report['questions']['wrong']} of the simulator's questions got a wrong answer"
        made = [fault for fault in faults if _covers(stretch, fault)]
        for violation in report["violations"]:
            if not _is_excused(violation, run, made, timed):
                yield f"{stretch.name}: {violation}"


def _covers(stretch: Stretch, fault: Fault) -> bool:
    return stretch.began <= fault.began and fault.ended < stretch.ends


def _is_excused(violation: str, run: Run, faults: list[Fault], timed: bool) -> bool:
    if _UNANSWERED_IN_RUN.fullmatch(violation):
        stops = [fault for fault in faults if fault.kind in ("kill", "power_loss")]
        return any(len(fault.nodes) >= len(run.nodes) for fault in stops)
    if gone := _NODE_GONE.fullmatch(violation):
        return any(fault.kind == "remove" and gone[1] in fault.nodes for fault in faults)
    return not timed and _BEHIND_SCHEDULE.fullmatch(violation) is not None
