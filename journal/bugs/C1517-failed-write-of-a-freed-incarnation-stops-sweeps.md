# C1517: a returning node's failed write in a freed incarnation stopped backups and sweeps for good

**Found by** a model testing the fix of [L1200](L1200-freed-ids-take-other-content-through-a-late-node.md), which caused it.

**How it showed.** A node was cut off as it took a record. Its peers saved more of that incarnation, swept it and freed it. After the node's return the device's export said `unreachable`, `backup` never ended, and no device was swept.

**Cause.** The peers copied the node's short prefix back, and voted for its tail. The round that locks a tail carries no ranks, so it was taken for a writer's. The stubs listed more records than any replica held, and each withheld its vote for ever.

**Fix.** L1200's rule applies only to a batch that would add a record to the replica. One that holds them all gives no id a content.
The fix of [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md) also keeps such a prefix from being copied back, unless a peer has restarted.

**Not taken.** Sparing every locking round: a replica that has freed the stream would write a batch there that it had refused in the first.

**Test.** `ReturnAfterFreeingTest.itsStreamsSettleAlsoIfThePeersHaveRestarted`.

**Cost.** None.
