# L1475: a restarted peer copies a freed incarnation back from a node that was away

**Open.** It is the rest of [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md) and C1515.

**Found by** the model that fixed those, by reading.

**How it shows.** A node is away while its peers sweep and free an incarnation, and a peer restarts or is refilled before it returns. Its records of that incarnation are shown again, perhaps without their later removals. A write that failed there can take an id whose acknowledged content has expired.

**Cause.** What a replica has freed is remembered only in memory. On disk, a freed stream looks like one that has yet to be copied.

**Not tried.** Saving each freed stream's id, length and stubs, and passing them on to a refilled node. That is a new stored format, for which there was no time.

**Test.** `ReturnAfterFreeingTest.peersThatHaveRestartedDoNotTakeItsFailedWrite`, which is expected to fail.
