"""The checkers of what a cluster does by itself, and of what its operator tells it to do."""

from collections.abc import Iterator

from .api import NODES
from .audit import is_settled
from .history import History
from .record import device_of


def recovers(history: History) -> Iterator[str]:
    """Once the faults are over, whatever a writer still holds is acknowledged."""
    unsaved = {device_of(sent) for sent in history.sent.keys() - history.acknowledged.keys()}
    for device in sorted(unsaved):
        yield f"after the faults, {device} could not save all its records"


def no_errors(history: History) -> Iterator[str]:
    """A node may refuse a request, but never fails at one."""
    for attempt in history.attempts:
        if attempt.status == 500:
            yield f"{attempt}: {attempt.reply}"


def runbooks(history: History) -> Iterator[str]:
    """Each procedure works, no node stops by itself, and the members end as they were told to."""
    for fault in history.faults:
        if fault.failure:
            yield f"{fault}: {fault.failure}"
    last = {r.node: r.reply["nodes"] for r in history.reads_of(NODES) if r.purpose == "audit"}
    for node in history.nodes:
        members = last.get(node, [])
        if sorted(member["name"] for member in members) != history.nodes:
            yield f"the members are {history.nodes}, but after the faults {node} lists {members}"
        elif not is_settled(members):
            yield f"after the faults, {node} never saw three copies in service: {members}"
