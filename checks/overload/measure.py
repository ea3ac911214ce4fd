#!/usr/bin/env python3
"""Runs a scenario with the recorders held to some cores, and prints how they bore it.

    checks/overload/measure.py cores --recorders 0-15 --simulator 16-31 --load 6
    checks/overload/measure.py questions --recorders 0-4 --simulator 8-31 --capacity 300
    checks/overload/measure.py scenarios/tallgrass.yaml

`cores` measures what the load needs, and then leaves the recorders half of that for a while.
`questions` asks ten times --capacity, which must be at least what the cluster can answer.
Linux only. The figures come last.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
HELD = range(35, 86, 5)
FLOOD = range(65, 81, 5)


@dataclass
class Step:
    """One line of a run's progress, about the seconds that end at `at`."""

    at: int
    cores: float
    ack_p99: int
    wait_p99: int
    wait_max: int
    answers: int
    refused: int
    refused_max: int

    @staticmethod
    def parse(line: str) -> "Step | None":
        def figure(pattern: str) -> float:
            found = re.search(pattern.replace("N", r"([\d.]+)"), line.replace(",", ""))
            return float(found[1]) if found else 0

        if "ack p99" not in line:
            return None
        whole = ["ack p99 N", r"wait p50 \d+ p99 N", "max N", "N answers", "N refused", "up to N"]
        return Step(int(figure("N s:")), figure("recorders N"), *(int(figure(p)) for p in whole))


def cores_of(text: str) -> list[int]:
    ranges = [part.split("-") for part in text.split(",")]
    return [core for ends in ranges for core in range(int(ends[0]), int(ends[-1]) + 1)]


class Recorders:
    """The simulator starts each recorder through `sh`, so one of our own can set its cores."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.started = folder / "pids"
        self.started.touch()
        (folder / "sh").write_text(
            f'#!/bin/sh\ncase "$*" in *fabricwise.pidfile*) ;; *) exec /bin/sh "$@" ;; esac\n'
            f"echo $$ >>{self.started}\n"
            f'exec {shutil.which("taskset")} -c "$(cat {folder}/cores)" /bin/sh "$@"\n'
        )
        (folder / "sh").chmod(0o755)

    def hold_to(self, cores: list[int]) -> None:
        (self.folder / "cores").write_text(",".join(map(str, cores)))
        for pid in self.started.read_text().split():
            for thread in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)


def span(steps: list[Step], name: str, ends: range) -> str:
    some = [step for step in steps if step.at in ends] or [Step(0, 0, 0, 0, 0, 0, 0, 0)]
    seconds = 5 * len(some)
    return (
        f"{name}: {sum(s.cores for s in some) / len(some):.1f} cores;"
        f" worst ack p99 {max(s.ack_p99 for s in some)} ms;"
        f" {sum(s.answers for s in some) / seconds:.0f} answers/s"
        f" in up to {max(s.wait_max for s in some)} ms;"
        f" {sum(s.refused for s in some) / seconds:.0f} refused/s"
        f" in up to {max(s.refused_max for s in some)} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    everything = sorted(os.sched_getaffinity(0))
    parser.add_argument("scenario", help="cores, questions, or a scenario's file")
    parser.add_argument("--recorders", type=cores_of, default=everything, metavar="CORES")
    parser.add_argument("--simulator", type=cores_of, default=everything, metavar="CORES")
    parser.add_argument("--load", default="1", help="multiplies the changes and packets")
    parser.add_argument("--capacity", type=float, default=100, help="questions a second")
    parser.add_argument("--nodes", type=int, help="recorders, in place of the scenario's")
    parser.add_argument("--launcher", default="./fabricwise")
    given = parser.parse_args()

    own = given.scenario in ("cores", "questions")
    text = (HERE / f"{given.scenario}.yaml" if own else Path(given.scenario)).read_text()
    if given.nodes:
        text = re.sub(r"(recorders: \{count: )\d+", rf"\g<1>{given.nodes}", text)
    if given.scenario == "questions":
        scale = given.capacity / 100
        text = re.sub(r"questions: (\d+)", lambda n: f"questions: {int(int(n[1]) * scale)}", text)

    steps: list[Step] = []
    lines: list[str] = []
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "scenario.yaml").write_text(text)
        recorders = Recorders(folder)
        recorders.hold_to(given.recorders)
        os.sched_setaffinity(0, given.simulator)
        command = [given.launcher, "sim", "run", folder / "scenario.yaml", "--load", given.load]
        with subprocess.Popen(
            [*command, "--report", folder / "report.json"],
            env=os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as run:
            for line in run.stdout or []:
                print(line[:400].rstrip(), flush=True)
                step = Step.parse(line)
                if step is None:
                    continue
                steps.append(step)
                if given.scenario == "cores" and step.at == HELD[0] - 5:
                    half = max(1, round(step.cores / 2))
                    lines.append(f"needed {step.cores} cores, held to {half}")
                    recorders.hold_to(given.recorders[:half])
                elif given.scenario == "cores" and step.at == HELD[-1]:
                    recorders.hold_to(given.recorders)
        if not (folder / "report.json").exists():
            sys.exit("the run gave no report")
        report = json.loads((folder / "report.json").read_text())

    if given.scenario == "cores":
        spans = {"before": range(25, 31), "held": HELD, "10 s after": range(100, 106)}
    elif given.scenario == "questions":
        spans = {"before": range(35, 41), "1 x": range(45, 51), "1.5 x": range(55, 61)}
        spans |= {"10 x": FLOOD, "5 s after": range(90, 96)}
    else:
        spans = {"all": range(sys.maxsize)}
    lines += [span(steps, name, ends) for name, ends in spans.items()]
    lines.append("ack p99 each 5 s: " + " ".join(str(step.ack_p99) for step in steps))
    lines.append("wait p99: " + " ".join(str(step.wait_p99) for step in steps))
    lines.append("refused: " + " ".join(str(step.refused) for step in steps))
    figures = ["ack_ms", "questions", "changes_per_s", "packets_per_s", "recorder_cores"]
    figures += ["dropped_records", "dropped_packets", "restart_s", "catch_up_s", "simulator_lag_s"]
    lines.append(json.dumps({name: report.get(name) for name in figures}).replace('"', ""))
    # The first of each kind. Broken promises come last, since a caller may keep only the end.
    firsts = {text.split(":")[0]: text for text in reversed(report["violations"])}
    lines += [text[:60] for kind, text in firsts.items() if " " in kind]
    lines += [text[:220] for kind, text in firsts.items() if " " not in kind]
    print("\n" + "\n".join([*lines, f"{len(report['violations'])} violations"]))


if __name__ == "__main__":
    main()
