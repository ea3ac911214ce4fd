# W1124: a quarantine is the single cause, though its undo brings back no packet

**Found by** a model testing the fixes of overlapping faults. 148c7f3 has it too.

**Cause,** by reading. The other hosts do not use the port, so `Harmless.of` takes its deny for harmless in replays, though recorded packets show the quarantined host using it.

**Not tried,** for lack of time.

**Test.** Its script in checks/known-bugs.
