"""The record: every request that a client sent, what came back, and the faults that were made."""

import dataclasses
import gzip
import json
import threading
import time
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, Literal

Json = dict[str, Any]
Outcome = Literal["acknowledged", "refused", "unknown"]

SECOND = 1_000_000
VISIBLE_AFTER = 5 * SECOND
# How long a cluster has, once a fault is over, to serve everything again.
RECOVERY_S = 60
# The same for a change that moves shards, or restarts every node.
COMMAND_S = 3 * RECOVERY_S
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def now() -> int:
    """All times in the check are microseconds since the epoch."""
    return time.time_ns() // 1000


def eventually(condition: Callable[[], bool], seconds: float = RECOVERY_S) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def stamp(micros: int) -> str:
    return (_EPOCH + timedelta(microseconds=micros)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def parse(text: str) -> int:
    return (datetime.fromisoformat(text) - _EPOCH) // timedelta(microseconds=1)


def id_of(line: Json) -> str:
    return line.get("id") or f"{line['device']}/{line['incarnation']}/{line['seq']}"


def device_of(record_id: str) -> str:
    return record_id.split("/")[0]


@dataclasses.dataclass
class Attempt:
    """One request to one node. Attempts that share a `call` are a client's tries at one thing."""

    purpose: str
    call: int
    node: str
    path: str
    params: dict[str, str]
    lines: list[Json]
    sent: int
    done: int = 0
    status: int = 0  # 0 if no reply came
    reply: Json = dataclasses.field(default_factory=dict)

    @property
    def outcome(self) -> Outcome:
        """Of a write. Only a refusal marked `bad` says that the line will never be saved."""
        if self.status == 200:
            return "acknowledged"
        return "refused" if (self.reply.get("refusal") or {}).get("bad") else "unknown"

    @property
    def acknowledged(self) -> list[Json]:
        """A write holds one device's lines, so those that a reply counts are the first ones."""
        return self.lines[: self.reply.get("acknowledged", 0)]

    def names(self, device: str) -> bool:
        """Whether the reply says that it lacks something of the device."""
        return any(e["device"] == device for e in self.reply["missing"] + self.reply["lagging"])

    def __str__(self) -> str:
        query = " ".join(f"{name}={value}" for name, value in self.params.items())
        return f"[{stamp(self.sent)} {self.node} {self.path} {query}]"


@dataclasses.dataclass
class Fault:
    """From just before a fault or a planned change is made until its nodes serve again."""

    kind: str
    nodes: list[str]
    began: int
    ended: int
    # A command that failed, or a node that stopped by itself or did not come back.
    failure: str = ""
    # What clients never got while the fault was held for them, however long they tried.
    withheld: list[str] = dataclasses.field(default_factory=list)

    def __str__(self) -> str:
        return f"{self.kind} {','.join(self.nodes)}"


@dataclasses.dataclass(frozen=True)
class Run:
    """What a judge must know of the setting."""

    nodes: list[str]  # at the start
    fabric_start: int
    retention: int | None = None  # every tier's age, if it is short enough to matter
    loaded: bool = False

    def write(self, folder: Path) -> None:
        (folder / "run.json").write_text(json.dumps(vars(self)))

    @staticmethod
    def read(folder: Path) -> "Run":
        return Run(**json.loads((folder / "run.json").read_text()))

    def members_after(self, faults: Iterable[Fault]) -> list[str]:
        members = set(self.nodes)
        for fault in faults:
            if fault.kind == "add":
                members.update(fault.nodes)
            elif fault.kind == "remove":
                members.difference_update(fault.nodes)
        return sorted(members)


class Log:
    """Appends attempts to a file, from any thread."""

    def __init__(self, folder: Path) -> None:
        self._file = gzip.open(folder / "attempts.jsonl.gz", "xt", compresslevel=1)  # noqa: SIM115
        self._lock = threading.Lock()

    def add(self, attempt: Attempt) -> None:
        line = json.dumps(vars(attempt) | ({"outcome": attempt.outcome} if attempt.lines else {}))
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_attempts(folder: Path) -> list[Attempt]:
    with gzip.open(folder / "attempts.jsonl.gz", "rt") as lines:
        attempts = [
            Attempt(**{name: value for name, value in fields.items() if name != "outcome"})
            for fields in map(json.loads, lines)
        ]
    return sorted(attempts, key=lambda attempt: attempt.sent)


def append_row(path: Path, row: Json) -> None:
    with path.open("a") as file:
        file.write(json.dumps(row) + "\n")


def read_rows(path: Path) -> list[Json]:
    return [*map(json.loads, path.read_text().splitlines())] if path.exists() else []


def add_fault(folder: Path, fault: Fault) -> None:
    times = {"began": stamp(fault.began), "ended": stamp(fault.ended)}
    append_row(folder / "faults.jsonl", vars(fault) | times)


def read_faults(folder: Path) -> list[Fault]:
    return [
        Fault(**row | {"began": parse(row["began"]), "ended": parse(row["ended"])})
        for row in read_rows(folder / "faults.jsonl")
    ]
