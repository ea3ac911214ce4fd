"""The clocks and the disk that one recorder sees, through the preloaded machine.c."""

import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

_WALL_OFFSET, _MONOTONIC_OFFSET, _SYNC_DELAY = range(3)


class Machine:
    """Its settings are in a file, so they outlast a restart and any process can change them."""

    def __init__(self, folder: Path) -> None:
        self._library, self._file = folder / "machine.so", folder / "machine.settings"
        if not self._file.exists():
            source = Path(__file__).with_name("machine.c")
            flags = ["-O2", "-Wall", "-Werror", "-shared", "-fPIC"]
            subprocess.check_call(["cc", *flags, "-o", str(self._library), str(source), "-ldl"])
            self._file.write_bytes(bytes(3 * 8))
        with self._file.open("r+b") as file:
            self._nanos = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    def environment(self) -> dict[str, str]:
        return {"LD_PRELOAD": str(self._library), "CHECK_MACHINE": str(self._file)}

    def set_wall_clock(self, ahead_s: float) -> None:
        self._nanos[_WALL_OFFSET] = int(ahead_s * 1e9)

    def set_sync_delay(self, seconds: float) -> None:
        self._nanos[_SYNC_DELAY] = int(seconds * 1e9)

    def freeze(self, pid: int, seconds: float) -> None:
        """Stops the process and both its clocks, as when a virtual machine is suspended."""
        os.kill(pid, signal.SIGSTOP)
        try:
            # Its clocks would go back if a thread still ran in the time that is taken off them.
            while not all(state in "TZX" for state in _thread_states(pid)):
                time.sleep(0.01)
            time.sleep(seconds)
            for clock in _WALL_OFFSET, _MONOTONIC_OFFSET:
                self._nanos[clock] -= int(seconds * 1e9)
        finally:
            os.kill(pid, signal.SIGCONT)


def _thread_states(pid: int) -> list[str]:
    try:
        stats = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:
        return ["R"]  # One has just ended.
    return [stat.rpartition(")")[2].split()[0] for stat in stats]
