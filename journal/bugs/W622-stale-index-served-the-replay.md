# W622: an index that was behind gave confirmed answers with the wrong causes

**Found by** a model testing the index and the feed. With the link between two recorders broken, 11 of 90 answers named one of two denies, complete and confirmed. Healthy switches were listed as lagging.

**Cause.** A read about the working flow, from before the index stopped, was rightly served by the index. `Marks` then kept the index's old mark as the device's.
`IndexReads` excused the index from reaching further than the device's mark, so it passed for the present too, and the replay ran over old tables.

**The fix** is one gate, `IndexReads.source`. The index gives only entries. Coverage is always a replica's: the home's, if it was heard within 150 ms and its mark is under a second old, or else that of a read.
The index serves a span if it has the same incarnations as that coverage, and reaches as far into the span. Its own mark and holes never enter `Marks`. This also mends [W624](W624-stale-index-passed-over-a-gap.md).

Two leads went with it. The feed could move an unstated end by 1.5 s, where the docs say 1 s. And the index's filter could change in the middle of one device's news, which a lock now prevents; that race was read, not shown.

**What failed.** My first gate took any mark that a read had brought. But a replica that is behind still answers for earlier times, with its old mark, which is this bug again with the store as its source. A short mark now counts only if the read asked for more.

**Options not taken.** Reading every switch's coverage through the history is simpler, but `StatedEnd` would then check each of a plane's spines with its peers.
Dropping the index whenever a home is 150 ms late would send every table to the store just when nodes are starved.

**Tests.** `ForwardingIndexTest.anIndexThatServedAnEarlierMomentIsStillBehindForTheWindow` and the case after it. `CopyOrStoreTest` compares reads and whole answers from memory with the store's,
while links stall and break, the node and switches restart, gaps are stated late, and racks come in new blocks. Each of four seeds failed before, within 24 steps.

**Cost.** One batch of coverage reads for each level of a trace, for switches whose home is silent or whose marks are over a second old. Nothing in a healthy cluster.
