"""Checks Fabricwise's promises while nodes fail. See docs/promises.md."""

import argparse
import contextlib
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from . import coverage, remote, trials
from .faults import Faults
from .load import Load
from .local import Failure, LocalCluster
from .report import judge
from .workload import running

# A short trial would spend most of its CPU on optimizing code that it hardly runs.
_QUICK_JVM = "-Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"


def run_trial(name: str, quick: bool) -> bool:
    trial = (trials.QUICK if quick else trials.FULL)[name]
    folder = Path(tempfile.mkdtemp(prefix=f"fabricwise-promises-{name}-"))
    print(f"\n== {name} ==\nIts record and cluster are in {folder}, which stays if it fails.")
    cluster = LocalCluster(folder / "cluster")
    # A quick trial's clients may not use up a small machine.
    pace = min(0.25, len(os.sched_getaffinity(0)) / 20) if quick else 1
    try:
        cluster.create(trial.nodes, trial.replace_after_s, trial.retention_s)
        with (
            running(cluster.folder, folder, trial.load, pace, trial.retention_s) as workload,
            # It is on record, and the next fault would be a second one.
            contextlib.suppress(Failure),
        ):
            faults = Faults(cluster, workload, folder, quick)
            time.sleep(faults.calm_s)
            workload.await_coverage(*coverage.EVERY_RUN)
            trial.make(faults)
    finally:
        cluster.down()
    held = judge(folder, timed=not quick)
    if held:
        shutil.rmtree(folder)
    return held


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checks.promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary)
        added.add_argument("folder", type=Path, help="the record's folder")
        return added

    local = commands.add_parser("local", help="start clusters here, break them, and judge each")
    local.add_argument("trials", nargs="*", metavar="TRIAL", help="all of them by default")
    local.add_argument("--quick", action="store_true", help="short trials, for any machine")
    drive = command("drive", "load a new cluster until `finish`, while you make the faults")
    drive.add_argument("--cluster", type=Path, required=True, help="with an admin's credential")
    drive.add_argument("--seconds", type=int, default=600, help="of each run of the simulator")
    drive.add_argument("--changes-per-s", type=int, default=10_000)
    drive.add_argument("--packets-per-s", type=int, default=500_000)
    drive.add_argument("--retention", type=int, help="the nodes' age in seconds; no simulator runs")
    begin = command("begin", "wait until the load has room for a fault, and note its beginning")
    begin.add_argument("kind")
    begin.add_argument("nodes", nargs="+", metavar="NODE")
    begin.add_argument("--longest", type=int, default=90, help="the seconds that it may take")
    command("end", "wait until the fault's nodes are ready, and note its end")
    command("finish", "let `drive` end its load and audit the cluster")
    command("judge", "check a record")
    return parser


def main() -> bool:
    parser = _parser()
    options = parser.parse_args()
    match options.command:
        case "local":
            known = trials.QUICK if options.quick else trials.FULL
            if not set(options.trials) <= set(known):
                parser.error(f"the trials are {', '.join(known)}")
            os.environ.setdefault("FABRICWISE_JAVA_OPTS", _QUICK_JVM if options.quick else "-Xmx2g")
            return all([run_trial(name, options.quick) for name in options.trials or known])
        case "drive":
            if options.seconds < 20:
                parser.error("--seconds must be at least 20")
            load = Load(options.seconds, options.changes_per_s, options.packets_per_s)
            remote.drive(options.cluster, options.folder, load, options.retention)
        case "begin":
            remote.begin(options.folder, options.kind, options.nodes, options.longest)
        case "end":
            return remote.end(options.folder)
        case "finish":
            remote.finish(options.folder)
        case _:
            return judge(options.folder, timed=True)
    return True


if __name__ == "__main__":
    # As for Ctrl-C, so that the nodes and the simulator are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if main() else 1)
