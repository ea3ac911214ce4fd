#!/usr/bin/env python3
"""Writes journal/bugs/README.md from the titles of the files beside it."""

import re
from pathlib import Path

BUGS = Path(__file__).resolve().parents[1] / "journal/bugs"
SECTIONS = {
    "": "Kinds of bug, each ended by one rule",
    "L": "Lost records and wrong reads",
    "W": "Wrong answers",
    "N": "Real networks",
    "S": "Security",
    "C": "Crashes, hangs and holes",
    "K": "Bugs that had been on record without an id",
    "T": "The tests",
}


def place(file: Path) -> tuple[str, int, str]:
    single = re.match(r"([A-Z])(\d+)", file.name)
    return (single[1], int(single[2]), file.name) if single else ("", 0, file.name)


def main() -> None:
    files = sorted((file for file in BUGS.glob("*.md") if file.name != "README.md"), key=place)
    lines = ["# Bugs", "", "`checks/journal_index.py` writes this list."]
    for letter, heading in SECTIONS.items():
        lines += ["", f"## {heading}", ""]
        for file in files:
            if place(file)[0] == letter:
                title = file.read_text().partition("\n")[0].removeprefix("# ")
                lines.append(f"- [{title}]({file.name})")
    (BUGS / "README.md").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
