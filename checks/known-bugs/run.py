#!/usr/bin/env python3
"""Runs the scripts that show the known issues, and lists each outcome.

Each script is expected to fail: it exits 1 while its bug is there, 0 once it is gone, and 2 if it
could not set up. This command fails if a bug is gone, so that its fix removes the script, or if a
known issue has no test. Many scripts need root, and some need FRR or Open vSwitch.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[1]
USUAL_MINUTES = 7
ID = r"\b[CKLNSTW]\d+\b"
RELEASES = ["285e041", "8018822", "1c5b57d"]
# These answers are as documented, and docs/limits.md says what they leave out. The test stays.
LIMITS = {"K13"}
EXPECTED = "fails, as expected"
OUTCOMES = {0: "PASSES", 1: EXPECTED}


def scripts() -> list[Path]:
    return sorted(path for path in HERE.iterdir() if re.match(ID + "-", path.name))


def mismatches() -> set[str]:
    """The bugs that are a known issue or have a test that is expected to fail, but not both."""
    issues = (CHECKOUT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    issues += (CHECKOUT / "docs/known-issues.md").read_text()
    listed = re.findall(ID, " ".join(re.findall(r"^- \*\*(.+?)\*\*", issues, re.MULTILINE)))
    tested = {script.name.partition("-")[0] for script in scripts()}
    for source in CHECKOUT.glob("*/src/test/**/*.java"):
        tested.update(
            re.findall(rf'@ExpectedToFail\(\s*(?:value = )?"[^"]*?({ID})', source.read_text())
        )
    for source in CHECKOUT.glob("page/src/test/ts/*.ts"):
        tested.update(re.findall(rf'test\.fail\(\s*(?:true, )?"({ID})', source.read_text()))
    return tested.symmetric_difference([*listed, *LIMITS])


def output_of(command: str) -> str:
    return subprocess.check_output(command, shell=True, cwd=CHECKOUT, text=True).strip()


def environment(script: Path) -> dict[str, str]:
    """Names the JDK, and a built checkout of each earlier release that the script mentions."""
    releases = {
        f"FABRICWISE_{commit.upper()}": output_of(f"scripts/build-release {commit}")
        for commit in RELEASES
        if commit in script.read_text().lower()
    }
    jdk = output_of('. scripts/find-jdk.sh && find_jdk && echo "$JAVA_HOME"')
    return {**os.environ, **releases, "JAVA_HOME": jdk, "PYTHONDONTWRITEBYTECODE": "1"}


def run(script: Path) -> tuple[str, str]:
    """Returns the outcome, and the last line that the script printed."""
    command = ["./fabricwise", "sim", "run"] if script.suffix == ".yaml" else []
    stated = re.search(r"Takes up to (\d+) minutes", script.read_text())
    minutes = int(stated[1]) if stated else USUAL_MINUTES
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [*command, str(script)],
            cwd=CHECKOUT,
            env=environment(script),
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            outcome = OUTCOMES.get(process.wait(60 * minutes), "NOT SET UP")
        except subprocess.TimeoutExpired:
            outcome = "TIMED OUT"
            # An interrupt lets it stop its cluster.
            os.killpg(process.pid, signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        return outcome, output.read().strip().rpartition("\n")[2][:300]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", default=[""], help="such as L, W0 or C04")
    parser.add_argument(
        "--steady", action="store_true", help="only those in steady.txt, which no timing decides"
    )
    options = parser.parse_args()
    if odd := mismatches():
        sys.exit(f"each needs both a known issue and a failing test: {', '.join(sorted(odd))}")

    output_of("./fabricwise --version")  # So that no script's time goes to the build.
    steady = (HERE / "steady.txt").read_text().split()
    surprises = 0
    for script in [HERE / name for name in steady] if options.steady else scripts():
        if script.name.startswith(tuple(options.prefixes)):
            outcome, said = run(script)
            surprises += outcome != EXPECTED
            print(f"{script.name} {outcome}: {said}", flush=True)
    return 1 if surprises else 0


if __name__ == "__main__":
    sys.exit(main())
