# C1591: a failed write past the end brought a freed incarnation back

It was a rest of C1515 and L1516. Unlike [L1475](L1475-restarted-peer-copies-a-freed-incarnation-back.md), it needs no restart of a peer.

**Found by** a model testing the fix of [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md).

**How it shows.** A node holds all of an incarnation, and dies with an unconfirmed record or mark after its end. Its peers free the incarnation, and a citation of it reads `expired`. Once the node is back the peers show the cause in a complete answer, while the node itself says `expired`.

**Cause.** `FreedStreams.outdates` lets through a copy that is confirmed to the end and has more, since a late spool may have been acknowledged there. The peers copy it whole, before its holder has taken on their stubs. They have missed no sweep and the copy has no stubs, so they never apply the stubs that they remember.

**Options.** Applying the remembered stubs to a stream that is copied back would last only until a restart. Refusing such a copy could lose an acknowledged record.

**Fix.** No stream of changes is freed any more, as [L1475](L1475-restarted-peer-copies-a-freed-incarnation-back.md) explains. The peers still have their stubs, and copy only what follows them.

**Test.** `ReturnAfterFreeingTest.itGivesUpItsCopyAndItsFailedWrite`, with the device `longer`. It replaces the script.
