"""Runs Program.java, which links the agent, on a machine of its own, and logs each call with its
result."""

import functools
import json
import subprocess
from collections.abc import Callable
from itertools import count
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any

from ..frames.quiet import Part, surely
from ..frames.run import Run
from ..record import Json, background, now

MACHINE = "agent"
LIBRARIES = str(Path("cli/target/lib").absolute() / "*")
JVM = [
    "-Xmx384m",
    "-XX:TieredStopAtLevel=1",
    "--enable-native-access=ALL-UNNAMED",
    "--sun-misc-unsafe-memory-access=allow",
]
NUMBERS = count(1)  # every value that is written is another


class Failed(Exception):
    """A call threw, or did not return in time."""


@functools.cache
def java(run: Run) -> list[str]:
    """The command that starts the program. That it still compiles is a promise too."""
    home = subprocess.check_output(
        ["sh", "-c", ". scripts/find-jdk.sh && find_jdk && echo $JAVA_HOME"], text=True
    ).strip()
    classes, source = run.folder / "classes", Path(__file__).with_name("Program.java")
    built = subprocess.run(
        [f"{home}/bin/javac", "-proc:none", "-cp", LIBRARIES, "-d", classes, source],
        capture_output=True,
        text=True,
    )
    run.record.fact(
        "P87",
        f"a program for the agent of 0.1.0 compiles ({built.stderr[:300]})",
        0,
        built.returncode,
    )
    return [f"{home}/bin/java", *JVM, "-cp", f"{classes}:{LIBRARIES}", "Program"]


class Program:
    def __init__(
        self, part: Part, folder: Path, *devices: str, machine: str | None = MACHINE, **options: Any
    ) -> None:
        command = java(part.run)
        if machine:
            part.network.add(machine)
            command = [*part.network.inside(machine), *command]
        self.process = part.job(
            "program", *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.record, self.calls = part.run.record, count()
        self.stdin, self.stdout = surely(self.process.stdin), surely(self.process.stdout)
        self.waiting: dict[int, SimpleQueue[Json]] = {}
        background(self.listen)
        self.do("connect", folder=folder, **options)
        self.incarnations = {device: self.do("open", device) for device in devices}

    def listen(self) -> None:
        for line in self.stdout:
            if line.endswith("}\n"):
                reply = json.loads(line)
                self.waiting.pop(reply["call"]).put(reply)

    def begin(self, what: str, device: str = "", **arguments: Any) -> Callable[..., Any]:
        """Makes a call, and returns a function that waits for its result."""
        number = next(self.calls)
        call, began = {"call": number, "do": what, "device": device} | arguments, now()
        replies = self.waiting.setdefault(number, SimpleQueue())
        self.stdin.write(json.dumps(call, default=str) + "\n")
        self.stdin.flush()

        def result(seconds: float = 70) -> Any:
            try:
                reply = replies.get(timeout=seconds)
            except Empty:
                reply = {"error": f"no return in {seconds} s"}
            self.record.add(
                "program",
                call=json.dumps(call, default=str),
                reply=str(reply)[:300],
                began=began,
                ended=now(),
            )
            if "error" in reply:
                raise Failed(f"{what} {device}: {reply['error']}")
            return reply["value"]

        return result

    def do(self, what: str, device: str = "", **arguments: Any) -> Any:
        return self.begin(what, device, **arguments)()

    def attempt(self, what: str, device: str = "", **arguments: Any) -> Any:
        """The result, or None if the call threw."""
        try:
            return self.do(what, device, **arguments)
        except Failed:
            return None

    def begin_write(self, device: str, count: int = 1, **arguments: Any) -> Callable[..., Any]:
        return self.begin("write", device, first=next(NUMBERS) * 10**6, count=count, **arguments)

    def write(self, device: str, count: int = 1, **arguments: Any) -> list[Any]:
        """For each record that the agent took: its id, its value, and a time after its stamp."""
        return list(self.begin_write(device, count, **arguments)())

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
