# L1475: a restarted peer copied a freed incarnation back from a node that was away

**Found by** the model that fixed [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md) and C1515, by reading.

**How it showed.** A node is away while its peers sweep and free an incarnation, and a peer restarts or is refilled before it returns. Its records of that incarnation were shown again, perhaps without their later removals. A write that failed there could take an id whose acknowledged content had expired.

**Cause.** Freeing deleted a tombstone. What a replica had freed was remembered only in memory, and on disk a freed stream looked like one that had yet to be copied. About twenty entries of this journal follow from that, and each of their fixes guessed what an absence meant.

| Option | Result |
|---|---|
| Save each freed stream's id, length and stubs, and pass them to a refilled node | That is the emptied stream again, in a second format and with a second protocol. Not built |
| A floor of incarnations for each device, in the Raft map | It needs incarnations that can be sealed, and one record that stays would pin it. Not built |
| Never free a stream of changes | Chosen. 260 fewer lines. The emptied stream is on disk, reaches refilled nodes and settles failed writes like any other |

**Cost.** An emptied incarnation stays for good: see [C05](C05-streams-are-never-freed.md). The sweep's calls changed, so no sweep runs while a node of ca6e27d9 is up beside newer ones.
What earlier releases freed still reads as `expired`, and the code for that stays.

**Tests.** `ReturnAfterFreeingTest.peersThatHaveRestartedDoNotTakeItsFailedWrite` and `norDoesOneThatHasBeenRefilled`, which fail at ca6e27d9.
Ten tests of freeing went with the mechanism. Two expectations changed: other content under an expired id is refused, where it was acknowledged and dropped, and a late record extends an emptied incarnation, where it was refused.
The outside checks that waited for a stream to go now wait for its records to read `expired`: `swept_ids`, `swept_tail`, `emptied_during_a_backup` and `expired_ids_in_a_copy`.
