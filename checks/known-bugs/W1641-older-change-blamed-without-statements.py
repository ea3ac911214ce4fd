#!/usr/bin/env python3
# Trigger: a generated incident whose apps make no statements, asked about just after a second change is made.
# Expected (P21): that change, or an incomplete answer. Got: the first change, in a complete answer.
import subprocess
import sys

COMMAND = "./fabricwise sim generate --count 1 --seed 27061004 --without-statements"
report = subprocess.run(COMMAND.split(), capture_output=True, text=True, check=False).stdout
wrong = [line for line in report.splitlines() if line.startswith("wrong seed")]
print(*wrong or [report[-400:]])
sys.exit(1 if wrong else 0 if "Wrong: 0" in report else 2)
