# An outage that spared the probes became `no_fault` once repaired

**Found by** a model testing the clients and adapters.

**How it showed.** A wrong Ethernet address for one server was incomplete while it lasted, and a complete `no_fault` afterwards.

**Cause.** The probes' ways, and the switches whose caveats count, were those of the window's last instant.

**Fix.** The ways are compared at every change of the tables in the window. A switch's caveats count for the time in which it was on the way.

**Tests.** `BlindSpotsTest.aWayThatNoProbeTookCountsAfterItHasGone` and `soDoesASelectiveEntryOnASwitchThatHasLeftThePath`.

**Cost.** One more trace for each change, up to 2,000, after which the answer is incomplete (not measured).
