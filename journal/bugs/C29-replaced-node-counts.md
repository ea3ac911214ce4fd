# C29: a replaced node still counted towards the majority

**Found by** a model testing the operator's tools.

**How it showed.** Of four nodes one was lost and replaced. With one more down, the two that held two copies of everything gave 503 after a restart.

**Cause.** The clock, the revocations, the cut-off header, the keepers and the planner each counted members.

**Fix.** They count the nodes that hold a shard, `Placement.holders`. That also leaves out a node that was added and never started.

**Tests.** `MajorityTest.aMemberThatHoldsNoShardDoesNotCount`.

**Cost.** The clock of a node without shards no longer has a say.
