"""Judges a run's folder, and prints what was found."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from . import stalls
from .checkers import CHECKERS
from .history import History
from .readers import EXPLAIN, EXPORT, STATUS, TUPLES, WHY
from .record import read_attempts, read_faults

# The simulator also reads back during the run, from any node, and does not know when all were off.
# Its complaints after the run name the node that was asked.
_UNANSWERED_IN_RUN = re.compile(
    r"durable: the acknowledged record \S+ cannot be read: no node answered \(.*\)"
)


def judge(folder: Path, timed: bool) -> bool:
    """Unless `timed`, nothing that depends on the machine's speed is held against the cluster."""
    run = json.loads((folder / "run.json").read_text())
    history = History(read_attempts(folder), run["nodes"], run["fabric_start"])
    faults = read_faults(folder)
    rows = stalls.measure(history.attempts, faults)
    _print_coverage(history)
    _print_stalls(rows)
    found = {checker.__name__: list(checker(history)) for checker in CHECKERS}
    if timed:
        found["available"] = list(stalls.violations(rows))
    found["exercised"] = list(_unexercised(history))
    if run["load_ends"]:
        undisturbed = all(fault.ended < run["load_ends"] for fault in faults)
        outage = any(len(fault.nodes) == len(history.nodes) for fault in faults)
        found["load"] = list(load_violations(folder / "load.json", undisturbed, outage))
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
    print("\n writes  longest ms  questions  longest ms  failed  during")
    for row in rows:
        print(
            f"{row.writes:7} {row.longest_write // 1000:11} {row.questions:10}"
            f" {row.longest_question // 1000:11} {len(row.failed):7}  {row}"
        )


def _unexercised(history: History) -> Iterator[str]:
    """A cluster that refused everything would break no promise, and must not pass."""
    for path in WHY, EXPLAIN, EXPORT, STATUS, TUPLES:
        if not history.reads_of(path):
            yield f"{path} never answered"
    verdicts = {read.reply["verdict"] for read in history.reads_of(WHY) if read.reply["complete"]}
    for verdict in sorted({"cause", "no_fault"} - verdicts):
        yield f"no complete answer was {verdict}"
    if not any(read.reply["complete"] for read in history.reads_of(TUPLES)):
        yield "no listing was complete"
    if not any(write.outcome == "refused" for write in history.writes):
        yield "no overwrite was refused"


def load_violations(path: Path, undisturbed: bool, outage: bool) -> Iterator[str]:
    """The simulator scores its own questions, and at its end reads back the agents' records."""
    if not path.exists():
        yield "the simulator wrote no report: see load.log"
        return
    report = json.loads(path.read_text())
    rates = {name: round(report[name] or 0) for name in ("changes_per_s", "packets_per_s")}
    print(f"\nload: {rates}; questions: {report['questions']}")
    if report["questions"]["wrong"]:
        yield f"{report['questions']['wrong']} of the simulator's questions got a wrong answer"
    if undisturbed:
        for violation in report["violations"]:
            if not (outage and _UNANSWERED_IN_RUN.fullmatch(violation)):
                yield violation
    else:
        yield "the faults outlasted the load, so the simulator's reading back proves nothing"
