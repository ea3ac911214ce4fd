# C966: one full disk stopped the sweeps of every node

**Found by** a model testing the fixes of the sweeps.

**How it showed.** The other two had room, and were not swept while it stayed full. The fix of [W763](W763-killed-node-shows-swept-causes.md) had caused it.

**Cause.** Every member had to save each step, and a sweep ended only when all had removed.

**Fix.** A node that cannot save goes on in memory, and tries again every second. After the decision, a node that cannot remove is left behind, as long as each shard keeps its quorum. It withholds until it has caught up by itself.

**Tests.** `SweepFaultsTest.aNodeThatCanSaveNothingHoldsUpNoOther` and `norDoesOneThatCanRemoveNothing`.

**Cost.** If such a node restarts, it is like one that was away.

**What failed, and what is left.** I had seen this when designing the terms, and took it for a fault that only costs time. It costs the other nodes their disks.
