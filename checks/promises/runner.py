"""Runs each phase in a process of its own, as many at once as the cores allow, and judges it."""

import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from argparse import Namespace
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from . import record
from .checkers.doctor import doctor_all
from .checkers.history import History
from .checkers.judge import figures, judge, wait_table
from .frames.run import Run
from .phases.catalog import Phase
from .record import Json

# Everything that a phase starts ends with it, and nothing that it changes is seen outside.
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
OURSELVES = [sys.executable, "-m", "checks.promises"]
DATA = "*/host-*", "*/copy-*", "backup", "spoiled"


def drive(phase: Phase, folder: Path, options: Namespace) -> NoReturn:
    """The phase's own process."""
    log = record.Record(folder / "record.jsonl")
    try:
        if os.getpid() == 1:
            subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        phase.drive(Run(folder, log, options.seed, options.load, options.part))
    except Exception:
        log.add("mishap", what=traceback.format_exc())
    sys.stdout.flush()
    os._exit(0)


def judge_record(folder: Path) -> Json:
    history = History(record.read(folder / "record.jsonl"))
    counts, problems = judge(history)
    result = {
        "counts": counts,
        "problems": problems,
        "figures": figures(history),
        "waits": list(wait_table(history)),
        "doctored": doctor_all(history),
        "mishaps": [mishap["what"] for mishap in history.events["mishap"]],
    }
    (folder / "result.json").write_text(json.dumps(result, indent=1))
    return result


class Runner:
    def __init__(self, options: Namespace) -> None:
        self.options, self.interrupted = options, threading.Event()

    def run_all(self, phases: dict[str, Phase]) -> dict[str, Json]:
        waiting, results = dict(phases), {}
        running: dict[Future[Json], str] = {}
        with ThreadPoolExecutor(len(phases)) as pool:
            try:
                while waiting or running:
                    for name, phase in list(waiting.items()):
                        used = sum(phases[other].cores for other in running.values())
                        if not running or used + phase.cores <= self.options.cores:
                            running[pool.submit(self.run, name, waiting.pop(name))] = name
                    for ended in wait(running, return_when=FIRST_COMPLETED).done:
                        results[running.pop(ended)] = ended.result()
            finally:
                self.interrupted.set()
        return {name: results[name] for name in phases}

    def command(self, name: str, phase: Phase) -> list[str]:
        options = self.options
        command = [*OURSELVES, "local", name, "--drive", *["--quick"] * options.quick]
        command += [f"--{option}={getattr(options, option)}" for option in ("out", "seed", "load")]
        command += [f"--part={part}" for part in options.part]
        as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
        return [*NAMESPACES, *as_root, *command] if phase.has_namespaces else command

    def run(self, name: str, phase: Phase) -> Json:
        folder, deadline = self.options.out / name, time.monotonic() + phase.seconds
        folder.mkdir()
        with subprocess.Popen(self.command(name, phase), process_group=0) as process:
            while (code := process.poll()) is None and time.monotonic() < deadline:
                if self.interrupted.wait(0.2):
                    break
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for pattern in () if self.options.keep_data else DATA:
            for data in folder.glob(pattern):
                shutil.rmtree(data, ignore_errors=True)
        result = self.judged(folder)
        if code != 0:
            result["mishaps"].append("it ran out of time" if code is None else f"it exited {code}")
        outcome = [*result["problems"], *["a failure of the check"] * bool(result["mishaps"])]
        print(f"{name}: {', '.join(outcome) or 'nothing'} broken", flush=True)
        return result

    def judged(self, folder: Path) -> Json:
        """In another process, since that takes a core for a while."""
        done = subprocess.run([*OURSELVES, "judge", str(folder)], capture_output=True, text=True)
        if (folder / "result.json").exists():
            return dict(json.loads((folder / "result.json").read_text()))
        empty: Json = {field: {} for field in ("counts", "problems", "figures", "doctored")}
        return empty | {"waits": [], "mishaps": [done.stderr]}
