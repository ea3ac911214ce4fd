"""Checks the promises of PROMISES.md against real processes. Run it from a checkout's root."""

import argparse
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

sys.path.append(os.getcwd())  # for checks.promises.machine

import parts_gaps
import parts_load
import parts_nodes
import parts_reads
import parts_restarts
import parts_shortcuts
import parts_twins
import record
from doctor import doctor_all
from history import History
from judge import figures, judge, wait_table
from network import Network
from network import run as shell
from parts import ALONE, PARTS
from phase_adapters import adapters
from phase_agents import agents, spools
from phase_commands import commands
from phase_credentials import credentials
from phase_edges import edges, interfaces
from phase_indexed import indexed
from phase_limits import citations, heaps
from phase_members import heavy_drain, members, small_disks
from phase_outages import outages, returns
from phase_overlaps import overlaps, overlaps_by_key, overlaps_without_rules
from phase_releases import releases
from phase_restores import backups, restores
from phase_runbook import moves, replacements, runbook
from phase_store import budgets, stores, sweeps
from phase_storm import storm, storm_retention
from phases_faults import (
    clocks,
    crashes,
    disks,
    links,
    overload,
    retention,
    retention_traffic,
    zones,
)
from report import print_report
from run import Run

TIMED = {
    p.__name__: p
    for p in (
        small_disks,
        crashes,
        links,
        zones,
        disks,
        members,
        heavy_drain,
        retention,
        clocks,
        overload,
        credentials,
    )
}
QUIET = {
    p.__name__: p
    for p in (
        moves,
        sweeps,
        agents,
        spools,
        adapters,
        runbook,
        stores,
        replacements,
        commands,
        releases,
        restores,
        backups,
        heaps,
        citations,
        outages,
        returns,
        budgets,
        overlaps,
        overlaps_by_key,
        overlaps_without_rules,
        indexed,
        edges,
        interfaces,
    )
}
TIMED |= {name: part for name, part in PARTS.items() if name in ALONE}
QUIET |= {name: part for name, part in PARTS.items() if name not in ALONE}
USUAL = TIMED | QUIET
PHASES = USUAL | {p.__name__: p for p in (retention_traffic, storm, storm_retention)}
HERE = str(Path(__file__).parent)
# Everything that a phase starts ends with it, and nothing that it changes is seen outside.
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def drive(phase, folder, options):
    """Runs inside the namespaces."""
    if os.getpid() != 1:
        sys.exit("--drive is only for the check itself")
    log = record.Record(folder / "record.jsonl")
    try:
        shell("mount", "-t", "tmpfs", "shm", "/dev/shm")
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
        )
        PHASES[phase](Run(folder, Network(), log, options.seed, options.load, options.part))
    except Exception:
        log.add("mishap", what=traceback.format_exc())
    sys.stdout.flush()
    os._exit(0)


def run_phase(phase, options):
    folder = options.out / phase
    folder.mkdir()
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    settings = ["--out", options.out, "--seed", str(options.seed), "--load", str(options.load)]
    settings += [f"--part={part}" for part in options.part]
    command = [*NAMESPACES, *as_root, sys.executable, HERE, phase, "--drive", *settings]
    print(f"{phase}", flush=True)
    try:
        subprocess.run(command, timeout=600, check=True)
    except subprocess.SubprocessError as error:
        with (folder / "record.jsonl").open("a") as log:
            log.write("\n" + json.dumps({"event": "mishap", "what": str(error)}) + "\n")
    if not options.keep_data:
        for data in [
            *folder.rglob("host-*"),
            *folder.glob("*/copy-*"),
            folder / "backup",
            folder / "spoiled",
        ]:
            shutil.rmtree(data, ignore_errors=True)


def judge_phase(folder):
    history = History(record.read(folder / "record.jsonl"))
    counts, problems = judge(history)
    return {
        "counts": counts,
        "problems": dict(problems),
        "figures": figures(history),
        "waits": list(wait_table(history)),
        "doctored": doctor_all(history),
        "mishaps": [mishap["what"] for mishap in history.events["mishap"]],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "phases", nargs="*", help=f"any of {', '.join(PHASES)} (default: all but the last three)"
    )
    parser.add_argument("--out", type=Path, help="a new folder for the records and the nodes' logs")
    parser.add_argument(
        "--judge", action="store_true", help="only judge the records in --out again"
    )
    parser.add_argument("--seed", type=int, default=1, help="decides what the writers send")
    parser.add_argument("--load", type=float, default=1, help="multiplies the simulator's load")
    parser.add_argument(
        "--jobs", type=int, default=1, help="loaded phases at once; each wants 8 cores"
    )
    parser.add_argument(
        "--quiet-jobs",
        type=int,
        default=max(1, len(os.sched_getaffinity(0)) * 3 // 8),
        help="quiet phases at once",
    )
    parser.add_argument(
        "--part", action="append", default=[], help="only this part of a quiet phase"
    )
    parser.add_argument("--keep-data", action="store_true", help="keep the nodes' data folders")
    parser.add_argument("--drive", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.phases) - set(PHASES):
        parser.error(f"no such phase: {', '.join(unknown)}")
    options.out = (options.out or Path(tempfile.mkdtemp(prefix="promise-check-"))).absolute()
    phases = options.phases or list(USUAL)
    if options.drive:
        drive(phases[0], options.out / phases[0], options)
    if not options.judge:
        options.out.mkdir(parents=True, exist_ok=True)
        subprocess.run(
            ["./fabricwise", "--version"], check=True
        )  # builds, while there is a network
        for quiet, jobs in ((False, options.jobs), (True, options.quiet_jobs)):
            with ThreadPoolExecutor(jobs) as pool:
                list(
                    pool.map(
                        lambda phase: run_phase(phase, options),
                        [p for p in phases if (p in QUIET) == quiet],
                    )
                )
    phases = [phase for phase in phases if (options.out / phase).exists()]
    with ProcessPoolExecutor(4) as pool:
        results = dict(
            zip(
                phases,
                pool.map(judge_phase, [options.out / phase for phase in phases]),
                strict=True,
            )
        )
    (options.out / "results.json").write_text(json.dumps(results, indent=1))
    code = print_report(results, everything=set(results) >= set(USUAL))
    print(f"The records, the nodes' logs and every problem (results.json) are in {options.out}")
    sys.exit(code)


if __name__ == "__main__":
    main()
