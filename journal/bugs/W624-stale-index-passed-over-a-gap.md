# W624: a complete `no_fault` inside a recorded gap

**Found by** a model testing the index and the feed. With a link between two recorders broken, a writer stated a gap over a span that it had already marked. Ten seconds later 11 of 90 answers still passed over it.

**Cause.** The feed's tables were trusted only for 150 ms after word from the home, but the index's coverage at any age, for any window before its mark.

**The fix** is [W622's](W622-stale-index-served-the-replay.md) gate: holes come from a replica, never from the index. The cost is given there.

**Tests.** `ForwardingIndexTest.aGapThatTheIndexHasNotHeardOfStillCounts`, and `CopyOrStoreTest`.
