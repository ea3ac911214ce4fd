# L950: an incarnation that a snapshot has lost whole can be begun again

**Found by** a model fixing L30.

**How it showed.** c loses power and a's disk is snapshotted. a and b acknowledge a new incarnation, b goes down, and the snapshot is put back. a and c give the same number to another writer.

**Cause.** New incarnations are let through, so that devices can restart after a power cut that one machine does not survive.

**Fix.** Only an incarnation that is numbered by the clock may begin then, and an agent's claim is sent on to such a number. See [the decision](../decisions/who-writes-after-a-boot.md).

**Tests.** `OldDiskTest.anIncarnationThatTheAbsentPeerAloneHolds*`, which failed before, and `anAgentThatStartsThen*`.

**Cost.** Such an agent's numbers have 13 digits from then on. Other writers wait.
