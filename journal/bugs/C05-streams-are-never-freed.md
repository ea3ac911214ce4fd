# Streams were never freed

**Found by** a model reviewing release 0.1.0.

**How it showed.** Eight restarts of 1,000 devices used up a small node's streams, and then no device could start. 16,000 incarnations of one device
stalled an idle cluster.

**Cause.** Nothing ever removed a stream. And each stream of a survey was looked up by walking its device's list.

**Fix.** Streams are found by binary search. Each replica frees by itself the streams of ended incarnations in which retention has left nothing
(`SpentStreams`). A device's first and last stay, and so does the one with the highest floor. So what goes is a hole between two incarnations on every
copy, and nothing has to be agreed or sent. A node ignores for a while the heads of what it has freed, so as not to copy it back.

This is not all. An ended incarnation's state stream stays while it holds a record that never expires: a config line, a cause that is still cited, or
the last version of a key that was not recorded again. Freeing those would need the records moved out of their streams.

Release 0.1.0 kept every gap, however old. That is given up on purpose, for those of a freed incarnation that [nothing cites](L56-cited-gap-is-freed.md): every restart of an agent records one, so no stream would ever go.
Their time is below the floor, and reads as `expired`.

**Tests.** `SweptCopiesTest.incarnationsOfWhichNothingIsLeftAreFreedAndReadAsExpired`.

**Cost.** Writers needed a trace of what was freed: see [L43](L43-freed-ids-take-other-content.md). `status` counts no records of freed streams.

**Since then,** `status` says when a node is at its limit of streams, and what to do (`LimitsTest.streamsOfANode`). That is no fix, and this limit is no price of a right answer: it still needs [another stored format](../decisions/next-stored-format.md).

**Freeing is undone** for streams of changes, since it [lost records](L1475-restarted-peer-copies-a-freed-incarnation-back.md). So every incarnation counted towards the limit for good.

**Fixed by paging.** An ended stream of changes stays, but leaves the heap, and counts as a sixteenth. [Ended streams](../decisions/ended-streams.md) has the design, the figures and what is left.

**Tests.** `PagingTest`, `PagingPropertyTest`, `SettledPastTest`, `ManyIncarnationsTest` and `ManyRestartsTest`. The expected failure in `RecoveryTest` demanded that such a stream be freed, which L1475 rules out.
`PagingTest.anEndedIncarnationThatKeepsOneRecordForGoodLeavesTheHeap` has the same ten incarnations, and demands that the stream be collected and its record stay.
