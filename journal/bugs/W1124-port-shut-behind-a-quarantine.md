# W1124: a quarantine is the single cause, though its undo brings back no packet

**Found by** a model testing the fixes of overlapping faults. 148c7f3 has it too.

**Cause.** The other hosts do not use the port, so `Harmless.of` took its deny for harmless in replays, though recorded packets show the quarantined host using it.

**Fix.** That supposition is dropped for the headers that the fault is shown to drop.

**Test.** `MixedFiltersTest.itIsOneIfTheQuarantinedHostAloneUsesItsPort`.

**Cost.** One more look at the counts and dropped packets for each unused port that a fault overlaps.
