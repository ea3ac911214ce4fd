"""Checks of P90 to P175 on real processes. Run it from a checkout's root: see README.md."""

import argparse
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).absolute().parent
sys.path[1:1] = [os.path.abspath("checks/promise-check"), os.path.abspath("checks/promises")]

import common
import parts_gaps
import parts_load
import parts_nodes
import parts_reads
import parts_shortcuts
import parts_twins
import record
from network import Network
from quiet import Part
from run import Run

PARTS = common.PARTS
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def drive(name, options):
    if os.getpid() != 1:
        sys.exit("--drive is only for the check itself")
    log = record.Record(options.out / f"{name}.jsonl")
    try:
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
        )
        PARTS[name](Part(Run(options.out, Network(), log, options.seed, 1, []), name))
    except Exception:
        log.add("mishap", what=traceback.format_exc())
    common.close(log)
    log.add("end")
    os._exit(0)


def run_part(name, options):
    began = time.time()
    command = [
        *NAMESPACES,
        sys.executable,
        HERE,
        name,
        "--drive",
        "--out",
        options.out,
        "--seed",
        str(options.seed),
    ]
    with suppress(subprocess.TimeoutExpired):  # the report says that the part did not end
        subprocess.run(command, timeout=480)
    for data in list((options.out / name).rglob("host-*")):
        shutil.rmtree(data, ignore_errors=True)
    print(f"{name}: {time.time() - began:.0f} s", flush=True)


def report(out):
    counts, problems, where, mishaps = defaultdict(int), defaultdict(list), defaultdict(set), []
    for file in sorted(out.glob("*.jsonl")):
        events = [
            json.loads(row)
            for row in file.open()
            if row.endswith("}\n") and not row.startswith('{"event": "http"')
        ]
        lag = max((e["lag"] for e in events if e["event"] == "machine"), default=0) // 1000
        if not any(e["event"] == "end" for e in events):
            mishaps.append(f"{file.stem} did not end")
        for e in events:
            if e["event"] == "mishap":
                mishaps.append(f"{file.stem}: {e['what'][-700:]}")
            elif e["event"] == "fact":
                for promise in [e["promise"]] if isinstance(e["promise"], str) else e["promise"]:
                    counts[promise] += e.get("cases", 1)
                    where[promise].add(file.stem)
                    if e["expected"] != e["got"]:
                        problems[promise].append(
                            f"{file.stem} (own lag {lag} ms): {e['what']}: "
                            f"expected {e['expected']}, got {str(e['got'])[:700]}"
                        )
    for promise in sorted(counts, key=lambda p: int(p[1:])):
        print(
            f"{promise:5}{'broken' if problems[promise] else 'held':8}{counts[promise]:7} checks  "
            f"{', '.join(sorted(where[promise]))}"
        )
        for problem in problems[promise]:
            print("      " + problem)
    for mishap in mishaps:
        print("The check failed. " + mishap)
    print(f"Every request and reply, and the nodes' logs, are in {out}")
    return 1 if any(problems.values()) else 2 if mishaps else 0


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("parts", nargs="*", help=", ".join(PARTS))
parser.add_argument("--out", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 3 // 8))
parser.add_argument("--judge", action="store_true", help="only print the result in --out again")
parser.add_argument("--drive", action="store_true", help=argparse.SUPPRESS)
options = parser.parse_args()
options.out = (options.out or Path(tempfile.mkdtemp(prefix="promise-extra-"))).absolute()
names = options.parts or list(PARTS)
if unknown := set(names) - set(PARTS):
    parser.error(f"no such part: {unknown}")
if options.drive:
    drive(names[0], options)
if not options.judge:
    options.out.mkdir(parents=True, exist_ok=True)
    subprocess.run(["./fabricwise", "--version"], check=True)
    for alone in (False, True):
        with ThreadPoolExecutor(1 if alone else options.jobs) as pool:
            list(
                pool.map(
                    lambda n: run_part(n, options),
                    [n for n in names if (n in common.ALONE) == alone],
                )
            )
sys.exit(report(options.out))
