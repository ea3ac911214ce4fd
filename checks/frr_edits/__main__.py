"""Makes random edits to the files of real FRR routers, and judges the product by pings.

It fails if `check` passes an edit that loses a ping, or predicts loss for one that loses none, or
if pings stay lost once a confirmed cause is undone. Run it as root, with FRR installed.
"""

import argparse
import dataclasses
import json
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .design import Design
from .edits import Editor
from .product import CHECKOUT, LAUNCHER, Product
from .routers import Routers, shell
from .trials import Outcome, Trials


def run_inside(folder: Path, seed: int, edits: int, undos: int) -> None:
    """Prints each outcome as JSON. All that it makes ends with its namespaces."""
    shell(f"mkdir -p /run/netns; mount -t tmpfs none /run/netns; mount -t tmpfs none {folder}")
    design = Design(Random(seed))
    routers, product = Routers(folder), Product(folder, design.files)

    def trials(name: str) -> Trials:
        return Trials(design, Editor(design, Random(f"{seed} {name}")), routers, product)

    for outcome in trials("checks").checks(edits):
        print(json.dumps(dataclasses.asdict(outcome)), flush=True)
    for turn in range(undos):
        print(json.dumps(dataclasses.asdict(trials(f"undo {turn}").undo())), flush=True)


def run(seed: int, options: argparse.Namespace) -> tuple[list[Outcome], bool]:
    """The seed's outcomes, and whether it ran to its end."""
    command = ["unshare", "--mount-proc", "--net", "--pid", "--fork", "--kill-child"]
    command += [sys.executable, "-m", "checks.frr_edits", f"--seed={seed}"]
    command += [f"--edits={options.edits}", f"--undos={options.undos}"]
    with tempfile.TemporaryDirectory() as folder:
        command.append(f"--inside={folder}")
        done = subprocess.run(command, cwd=CHECKOUT, stdout=subprocess.PIPE, text=True)
    if options.keep:
        (options.keep / f"{seed}.jsonl").write_text(done.stdout)
    outcomes = [Outcome(**json.loads(line)) for line in done.stdout.splitlines()]
    for it in outcomes:
        mark = "WRONG " * it.wrong
        print(f"{mark}seed {seed}: {it.verdict}, {it.lost} lost: {'; '.join(it.edits)}", flush=True)
    return outcomes, done.returncode == 0


def summarise(outcomes: list[Outcome]) -> None:
    for trial in ("check", "undo"):
        own = [it for it in outcomes if it.trial == trial]
        for name, some in (("all", own), ("known lines", [it for it in own if it.known])):
            verdicts = sorted(Counter(it.verdict for it in some).items())
            harmful = sum(it.lost > 0 for it in some)
            print(
                f"{trial}, {name}: {len(some)} trials, {harmful} lose pings,"
                f" {sum(it.wrong for it in some)} wrong;",
                ", ".join(f"{verdict}: {count}" for verdict, count in verdicts),
            )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.frr_edits", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument("--count", type=int, default=1, help="of seeds, each with its own fabric")
    parser.add_argument("--edits", type=int, default=10, help="that a seed gives to check")
    parser.add_argument("--undos", type=int, default=2, help="outages that a seed gives to why")
    parser.add_argument("--jobs", type=int, default=1, help="seeds at once")
    parser.add_argument("--keep", type=Path, help="a folder for the replies")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        run_inside(options.inside, options.seed, options.edits, options.undos)
        return 0
    shell(f"{LAUNCHER} --version")  # So that no seed's time goes to the build.
    seeds = range(options.seed, options.seed + options.count)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda seed: run(seed, options), seeds))
    outcomes = [it for own, _ in results for it in own]
    summarise(outcomes)
    if broken := [seed for seed, (_, ended) in zip(seeds, results, strict=True) if not ended]:
        print(f"These seeds did not run to their end: {broken}")
    known = [it.verdict for it in outcomes if it.trial == "check" and it.known]
    if is_useless := 2 * (known.count("exit 0") + known.count("exit 4")) < len(known):
        print("check decided fewer than half of the edits whose lines the rules know.")
    return 1 if is_useless or any(it.wrong for it in outcomes) else 2 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
