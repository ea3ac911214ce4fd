"""The record of a phase: one JSON line for each thing that was sent, got back or done."""

import json
import os
import threading
import time
import traceback
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SECOND = 1_000_000  # all times are whole microseconds of the wall clock
RECOVERY_SECONDS = 60  # that a cluster has, once a fault is over, to serve everything again
COMMAND_SECONDS = 180  # the same for a change that moves shards, or restarts every node
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

# What a fault means to the checkers, unless it says otherwise.
TERMS: Json = {
    "waits": None,  # the promise that waits in it are held to
    "answers": None,  # the promise that a question breaks if it fails, however long it may wait
    "keeps": None,  # the promise that a record also breaks if it is lost from then on
    "exits": False,  # whether a node may end by itself
    "moves_time": False,  # whether cluster time may be off from then on
    "nodes": None,  # those that it hits, if all the others are sound
}


def now() -> int:
    return time.time_ns() // 1000


def iso(t: int) -> str:
    return (EPOCH + timedelta(microseconds=t)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def micros(text: str | None) -> int:
    """0 for no time."""
    if text is None:
        return 0
    return (datetime.fromisoformat(text) - EPOCH) // timedelta(microseconds=1)


def background(work: Callable[..., object], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, name=work.__qualname__, daemon=True)
    thread.start()
    return thread


def wait_for(condition: Callable[[], object], seconds: float) -> bool:
    """Whether the condition came true in time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Record:
    def __init__(self, path: Path) -> None:
        self.file, self.phase = path.open("w"), path.parent.name
        self.listeners: list[Callable[[Json], None]] = []
        self.lock = threading.Lock()
        threading.excepthook = lambda e: self.add(
            "mishap", what="".join(traceback.format_exception(e.exc_value))
        )
        background(self.watch_machine)

    def add(self, event: str, **fields: Any) -> Json:
        line = json.dumps({"event": event, **fields})
        with self.lock:
            self.file.write(line + "\n")
            self.file.flush()
        for listener in self.listeners:
            listener({"event": event, **fields})
        return fields

    def say(self, what: str) -> None:
        print(f"  {self.phase}: {what}", flush=True)

    def fault(self, name: str, began: int, ended: int, **terms: object) -> None:
        self.add("fault", name=name, began=began, ended=ended, **TERMS | terms)

    def fact(self, promise: str | list[str], what: str, expected: object, got: object) -> None:
        """A check that a phase makes by itself."""
        self.add("fact", promise=promise, what=what, expected=expected, got=got, at=now())

    def watch_machine(self) -> None:
        """Each second: the load average, and how late this process woke from short sleeps."""
        while True:
            began, lag = now(), 0
            for _ in range(50):
                before = now()
                time.sleep(0.02)
                lag = max(lag, now() - before - 20_000)
            self.add("machine", began=began, ended=now(), lag=lag, load=os.getloadavg()[0])


def read(path: Path) -> list[Json]:
    with path.open() as lines:
        return [json.loads(line) for line in lines if line.endswith("}\n")]
