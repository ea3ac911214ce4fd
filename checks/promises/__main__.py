"""Holds real processes to the promises of PROMISES.md. Run it from a checkout's root."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from . import remote
from .clients.load import Load
from .machines.cluster import COMMAND
from .phases.catalog import EXTRA, FULL, QUICK
from .report import print_report
from .runner import Runner, drive, judge_record


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checks.promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary)
        added.add_argument("folder", type=Path, help="the record's folder")
        return added

    add = commands.add_parser("local", help="start clusters here, and break them").add_argument
    add("phases", nargs="*", metavar="PHASE", help="by default, all but the extra ones")
    add("--quick", action="store_true", help="four short trials, for any machine")
    add("--out", type=Path, help="a new folder for the records and logs, which is then kept")
    add("--cores", type=int, default=len(os.sched_getaffinity(0)), help="for phases side by side")
    add("--seed", type=int, default=1, help="decides what the writers send")
    add("--load", type=float, default=1, help="multiplies the simulator's load, except in trials")
    add("--part", action="append", default=[], help="only this part of a quiet phase")
    add("--keep-data", action="store_true", help="keep the data folders of nodes under load")
    add("--drive", action="store_true", help=argparse.SUPPRESS)
    add = command("drive", "load a new cluster until `finish`, while you make faults").add_argument
    add("--cluster", type=Path, required=True, help="with an admin's credential")
    add("--seconds", type=int, default=600, help="of each run of the simulator")
    add("--changes-per-s", type=int, default=10_000)
    add("--packets-per-s", type=int, default=500_000)
    add("--retention", type=int, default=0, help="the nodes' age in seconds; no simulator runs")
    add = command("begin", "wait until the load has room for a fault, and note it").add_argument
    add("kind")
    add("nodes", nargs="+", metavar="NODE")
    add("--longest", type=int, default=90, help="the seconds that it may take")
    command("end", "wait until the fault's nodes are ready, and note its end")
    command("finish", "let `drive` end its load and audit the cluster")
    command("judge", "check a record, or those of a whole run")
    return parser


def local(parser: argparse.ArgumentParser, options: argparse.Namespace) -> int:
    known = QUICK if options.quick else FULL | EXTRA
    if not set(options.phases) <= set(known):
        parser.error(f"the phases are {', '.join(known)}")
    phases = {name: known[name] for name in options.phases} or (QUICK if options.quick else FULL)
    kept = options.out
    options.out = (kept or Path(tempfile.mkdtemp(prefix="fabricwise-promises-"))).absolute()
    if options.drive:
        drive(phases[options.phases[0]], options.out / options.phases[0], options)
    if any((options.out / name).exists() for name in phases):
        parser.error(f"{options.out} already has a record of one of these phases")
    options.out.mkdir(parents=True, exist_ok=True)
    subprocess.run([COMMAND, "--version"], check=True)  # builds, while there is a network
    code = print_report(Runner(options).run_all(phases), everything=set(phases) >= set(FULL))
    if code or kept:
        print(f"Each phase's record, logs and problems (result.json) are in {options.out}")
    else:
        shutil.rmtree(options.out)
    return code


def main() -> int | str | None:
    parser = make_parser()
    options = parser.parse_args()
    match options.command:
        case "local":
            return local(parser, options)
        case "judge":
            folders = sorted(path.parent for path in options.folder.rglob("record.jsonl"))
            if not folders:
                parser.error(f"there is no record in {options.folder}")
            results = {folder.name: judge_record(folder) for folder in folders}
            return print_report(results, everything=set(results) >= set(FULL))
        case "drive":
            if options.seconds < 20:
                parser.error("--seconds must be at least 20")
            load = Load(options.seconds, options.changes_per_s, options.packets_per_s)
            age = options.retention
            remote.Driver(options.cluster, options.folder, None if age else load, age).run()
            return 0
        case _:
            return remote.request(**vars(options))


if __name__ == "__main__":
    # As for Ctrl-C, so that the nodes and the simulator are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
