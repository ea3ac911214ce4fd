"""Runs Program.java, which links the agent, on a machine of its own, and logs each call with its
result."""

import functools
import json
import subprocess
from itertools import count
from pathlib import Path
from queue import Empty, SimpleQueue

from record import background, now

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
def java(run):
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
    def __init__(self, part, folder, *devices, machine=MACHINE, **options):
        command = java(part.run)
        if machine:
            part.network.add(machine)
            command = [*part.network.inside(machine), *command]
        self.process = part.job(
            "program", *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.record, self.calls, self.waiting = part.run.record, count(), {}
        background(self.listen)
        self.do("connect", folder=folder, **options)
        self.incarnations = {device: self.do("open", device) for device in devices}

    def listen(self):
        for line in self.process.stdout:
            if line.endswith("}\n"):
                reply = json.loads(line)
                self.waiting.pop(reply["call"]).put(reply)

    def begin(self, what, device="", **arguments):
        """Makes a call, and returns a function that waits for its result."""
        call, began = {"call": next(self.calls), "do": what, "device": device} | arguments, now()
        replies = self.waiting[call["call"]] = SimpleQueue()
        self.process.stdin.write(json.dumps(call, default=str) + "\n")
        self.process.stdin.flush()

        def result(seconds=70):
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

    def do(self, what, device="", **arguments):
        return self.begin(what, device, **arguments)()

    def attempt(self, what, device="", **arguments):
        """The result, or None if the call threw."""
        try:
            return self.do(what, device, **arguments)
        except Failed:
            return None

    def begin_write(self, device, count=1, **arguments):
        return self.begin("write", device, first=next(NUMBERS) * 10**6, count=count, **arguments)

    def write(self, device, count=1, **arguments):
        """For each record that the agent took: its id, its value, and a time after its stamp."""
        return self.begin_write(device, count, **arguments)()

    def kill(self):
        self.process.kill()
        self.process.wait()
