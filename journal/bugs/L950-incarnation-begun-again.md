# L950: an incarnation that a snapshot has lost whole can be begun again

**Found by** a model fixing L30.

**How it showed.** c loses power and a's disk is snapshotted. a and b acknowledge a new incarnation, b goes down, and the snapshot is put back. a and c give the same number to another writer.

**Cause.** New incarnations are let through, so that devices can restart after a power cut that one machine does not survive.

**Fix.** None yet. An agent's claim could be sent on to a number taken from the time, as after a restore. A JSON writer chooses its own.

**Test.** `OldDiskTest.anIncarnationThatTheAbsentPeerAloneHolds*` is expected to fail.

**Cost.** None.
