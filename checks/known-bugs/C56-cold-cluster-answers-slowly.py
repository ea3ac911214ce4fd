#!/usr/bin/env python3
"""In a new cluster's first minute, with no fault, some questions wait over a second.

It plays scenarios/small.yaml without its killed recorder. A busy machine adds to the waits.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as folder:
    scenario, report = Path(folder, "cold.yaml"), Path(folder, "report.json")
    text = Path("scenarios/small.yaml").read_text()
    text = re.sub(r"recorder_faults:\n- .*\n", "recorder_faults: []\n", text)
    scenario.write_text(text.replace("between: [10, 30]", "between: [2, 30]"))
    run = subprocess.run(
        ["./fabricwise", "sim", "run", scenario, "--report", report],
        capture_output=True,
        text=True,
    )
    if not report.exists():
        print(f"set-up failed: {run.stderr[-300:]}")
        sys.exit(2)
    waits = json.loads(report.read_text())["wait_ms"]

print(f"expected: no question waits 1000 ms; got: {waits}")
sys.exit(0 if float(waits["max"]) < 1000 else 1)
