# A change that the fault hides counts as arrived once a statement covers it

**Found by** a model running generated incidents (seeds 84000006 and 84000017).

**How it shows.** A rack's announcement is removed, and its last link is then shut by a rollout of 37 s. Both are confirmed as causes, although without the removal the shutdown would
not yet have taken any route. In the second seed a bug that keeps a dead member is named while sound rerouting would still have been on its way.

**Cause.** The app has nothing to send for the hidden change, and says at once that it has sent everything. A replay takes that statement to cover the writes that only the replay makes.

**Not fixed.** The records are those of an app that would have sent at once. Taking the statement to all switches was considered, and is as early in the first seed. Doubting every such write
would leave `in_flight` for good any answer with two faults on one entry. The further cause does lose packets once it has arrived.

**Tests.** `HardMomentsTest.aHiddenChangeThatIsStillRollingOutIsNoCause` is expected to fail.
