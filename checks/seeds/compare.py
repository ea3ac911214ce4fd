#!/usr/bin/env python3
"""Compares today's answers about generated incidents and random filters with those in misses.txt.

Fails if an answer has turned wrong, and counts those that have turned incomplete or right.
"""

import argparse
import json
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[1]
SAVED = HERE / "misses.txt"
INCIDENTS = range(61_800_000, 61_800_240)
FILTERS = range(9_420_000, 9_423_000)


class Miss(NamedTuple):
    seed: int
    question: str
    grade: str

    def __str__(self) -> str:
        return f"{self.seed} {self.question} {self.grade}"


def output_of(command: str) -> str:
    # Both commands exit 1 for any wrong answer, known ones included.
    return subprocess.run(command.split(), cwd=CHECKOUT, stdout=subprocess.PIPE, text=True).stdout


def incident_misses(seeds: range) -> list[Miss]:
    survey = output_of(f"./fabricwise sim generate --json --seed {seeds[0]} --count {len(seeds)}")
    return [
        Miss(miss["seed"], f"{miss['group'].partition('_')[0]}@{miss['moment']}", miss["grade"])
        for miss in json.loads(survey)["misses"]
    ]


def filter_misses(seeds: range) -> list[Miss]:
    report = output_of(
        "./mvnw -q -B -Dquick -pl diagnosis -am test -Dsurefire.failIfNoSpecifiedTests=false"
        " -Dtest=RandomFiltersTest#soAreThoseOfOtherSeeds"
        f" -Dfirst={seeds[0]} -Dhistories={len(seeds)}"
    )
    lines, rates, _ = report.partition(f"why: {len(seeds)} answers")
    if not rates:
        sys.exit(report + "\nthe survey of filters did not run")
    found = re.findall(r"^(wrong|incomplete) (\w+) (\d+)", lines, re.MULTILINE)
    return [Miss(int(seed), question, grade) for grade, question, seed in found]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--incidents", type=int, default=len(INCIDENTS), help="how many to run")
    parser.add_argument("--skip", type=int, default=0, help="how many incidents to pass over")
    parser.add_argument("--filters", type=int, default=len(FILTERS), help="how many to run")
    parser.add_argument("--save", action="store_true", help="write the results to misses.txt")
    options = parser.parse_args()
    incidents = INCIDENTS[options.skip :][: options.incidents]
    filters = FILTERS[: options.filters]

    rows = map(str.split, SAVED.read_text().splitlines())
    saved = Counter(Miss(int(seed), question, grade) for seed, question, grade in rows)
    before = Counter(m for m in saved.elements() if m.seed in incidents or m.seed in filters)
    now = Counter(filter_misses(filters) if filters else [])
    now.update(incident_misses(incidents) if incidents else [])

    for sign, misses in (("-", before - now), ("+", now - before)):
        for miss in sorted(misses.elements()):
            print(sign, miss)
    for grade in sorted({miss.grade for miss in before + now}):
        old, new = (sum(m.grade == grade for m in each.elements()) for each in (before, now))
        print(f"{grade}: {old} before, {new} now")
    if options.save:
        SAVED.write_text("".join(f"{miss}\n" for miss in sorted((saved - before + now).elements())))
    return 1 if any(miss.grade == "wrong" for miss in now - before) else 0


if __name__ == "__main__":
    sys.exit(main())
