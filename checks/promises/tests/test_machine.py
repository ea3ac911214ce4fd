"""A process on a `Machine` really sees the clocks and the disk that the check sets."""

import json
import os
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from ..machines.machine import Machine

# For each line that it reads: syncs a file, and prints its two clocks.
_PROGRAM = """
import os, sys, tempfile, time
with tempfile.TemporaryFile() as file:
    for _ in sys.stdin:
        os.fdatasync(file)
        print([time.time(), time.monotonic()], flush=True)
"""


class MachineTest(unittest.TestCase):
    def setUp(self) -> None:
        self.machine = Machine(Path(self.enterContext(tempfile.TemporaryDirectory())))
        self.process = self.enterContext(
            subprocess.Popen(
                [sys.executable, "-c", _PROGRAM],
                env=os.environ | self.machine.environment(),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
        )
        self.assert_ahead(0, 0)

    def assert_ahead(self, *offsets: float) -> None:
        assert self.process.stdin and self.process.stdout
        before = time.time(), time.monotonic()
        self.process.stdin.write(b"\n")
        seen = json.loads(self.process.stdout.readline())
        after = time.time(), time.monotonic()
        for low, clock, offset, high in zip(before, seen, offsets, after, strict=True):
            self.assertTrue(low <= clock - offset <= high, (low, clock - offset, high))

    def test_a_step_moves_only_the_wall_clock(self) -> None:
        self.machine.set_wall_clock(-3600.5)
        self.assert_ahead(-3600.5, 0)

    def test_a_freeze_stops_both_clocks(self) -> None:
        self.machine.freeze(self.process.pid, 0.25)
        self.assert_ahead(-0.25, -0.25)

    def test_a_slow_disk_delays_a_sync(self) -> None:
        self.machine.set_sync_delay(0.25)
        began = time.monotonic()
        self.assert_ahead(0, 0)
        self.assertGreaterEqual(time.monotonic() - began, 0.25)
