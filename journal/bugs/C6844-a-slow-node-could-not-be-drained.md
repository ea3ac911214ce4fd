# C6844: a slow node could not be drained

**Found by** a model that drained a node which was stopped for 0.4 s in every 0.48. Of 153 shards, 39 and 50 moved in a minute.

**Cause.** All copying went by the greatest delay of any node, which let packets trickle at 64 KiB a second. They also yielded to state for up to 3 s after each small fetch of it.

**Fix.** A move has a pace for each peer, which goes by the delays of those two nodes, and never falls below half of the writes. Packets that a node owes from an absence get the floor of a returning node. [The decision](../decisions/a-node-is-judged-by-shard.md) has each step's figures.

**Tests.** `ByShardTest.aNodeThatIsDrainedBecauseItIsSlow*` and `PaceOfDebtsTest`.

**Cost.** A drain no longer gives way fully to an overload.

**The script again.** All 153 shards moved in 8 s, and all 515 answers were right.
