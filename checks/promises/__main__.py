"""Checks Fabricwise's promises while nodes fail. See docs/promises.md."""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .local import LocalCluster
from .record import write_faults
from .report import judge
from .workload import Load, running


def run_locally(quick: bool) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="fabricwise-promises-"))
    print(f"The record and the cluster are in {folder}, which stays if the check fails.")
    cluster = LocalCluster(folder / "cluster", 3 if quick else 5)
    load = None if quick else Load(240, 5_000, 200_000)
    try:
        cluster.up()
        with running(folder / "cluster", folder, load, pace=0.25 if quick else 1):
            if quick:
                cluster.make_quick_faults()
            else:
                cluster.make_every_fault(calm_s=6)
    finally:
        write_faults(folder, cluster.faults)
        cluster.down()
    held = judge(folder, timed=not quick)
    if held:
        shutil.rmtree(folder)
    return held


def drive(cluster: Path, folder: Path, load: Load) -> bool:
    folder.mkdir(parents=True)
    write_faults(folder, [])
    with running(cluster, folder, load):
        print(f"Running for {load.seconds} s. Make the faults now.", flush=True)
    print(f"List the faults in {folder / 'faults.jsonl'}, and then run: judge {folder}")
    return True


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python3 -m checks.promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser(
        "local", help="start a cluster here, break it, and judge the record"
    )
    local.add_argument(
        "--quick", action="store_true", help="a short run, with no simulator or time limits"
    )
    remote = commands.add_parser("drive", help="load a new cluster while you make the faults")
    remote.add_argument("folder", type=Path, help="a new folder for the record")
    remote.add_argument("--cluster", type=Path, required=True, help="with an admin's credential")
    remote.add_argument("--seconds", type=int, default=300, help="at most 3,000")
    remote.add_argument("--changes-per-s", type=int, default=10_000)
    remote.add_argument("--packets-per-s", type=int, default=500_000)
    commands.add_parser("judge", help="check a record").add_argument("folder", type=Path)
    options = parser.parse_args()
    if options.command == "local":
        return run_locally(options.quick)
    if options.command == "judge":
        return judge(options.folder, timed=True)
    if not 20 <= options.seconds <= 3000:
        parser.error("--seconds must be from 20 to 3,000")
    load = Load(options.seconds, options.changes_per_s, options.packets_per_s)
    return drive(options.cluster, options.folder, load)


if __name__ == "__main__":
    # As for Ctrl-C, so that the nodes and the simulator are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if main() else 1)
