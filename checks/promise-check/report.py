"""Prints the figures of each phase, and a row for each promise."""

import re
from pathlib import Path

HERE = Path(__file__).parent


def promises():
    file = HERE / "PROMISES.md"
    return dict(re.findall(r"(?m)^\| (P\d+) \| (.*?) \|", file.read_text()))


def print_report(results, everything):
    """Returns the exit code: 1 if a promise is broken, else 2 if the check itself failed."""
    for phase, result in results.items():
        print(f"\n{phase}: {result['figures']}", *result["waits"], sep="\n  ")
    print()
    any_broken = False
    for number, text in promises().items():
        checks = sum(result["counts"][number] for result in results.values())
        problems = [
            (phase, *found)
            for phase, r in results.items()
            for found in r["problems"].get(number, {}).items()
        ]
        state = "broken" if problems else "held" if checks else "not exercised"
        print(f"{number:5}{state:14}{checks:8} checks  {text[:90]}")
        for phase, kind, cases in problems:
            any_broken = True
            print(f"      {phase}: {len(cases)} x not so: {kind}\n          {cases[0][:420]}")
    doctored = {name for result in results.values() for name in result["doctored"]}
    missed = sorted(
        name for name in doctored if not any(r["doctored"].get(name) for r in results.values())
    )
    print(f"\nDoctored records: {len(doctored) - len(missed)} of {len(doctored)} kinds were caught")
    mishaps = [
        f"{phase}: {what}" for phase, result in results.items() for what in result["mishaps"]
    ]
    if everything:
        mishaps += [f"a doctored record was not caught: {name}" for name in missed]
    for mishap in mishaps:
        print(f"The check failed. {mishap}")
    return 1 if any_broken else 2 if mishaps else 0
