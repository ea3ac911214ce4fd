# C11: with one node down and another restarted, a progress line was refused

**Found by** a model reviewing release 0.1.0.

**How it showed.** Both live nodes refused a lone progress line, and all after it, until the third returned. In that state 97 of 115 questions about acknowledged time were `unreachable`.

**Cause.** The loader wanted to be certain where the stream ended, which takes two replicas that have caught up. A restarted node has not, until it has heard from both peers.

**Fix.** The loader takes the best end that it can read, and lets the vote decide. One of any two voters has each acknowledged record, and objects to a mark that passes it. The loader then reads the end again, and sends the line once more.

An answer that rests on a stream's absence, as `why` does in a fabric without counts, stayed `unreachable` after that. Now a node is a witness of absence on the terms on which it votes, as it already was [for lists](C36-restart-beside-a-dead-node.md): a peer vouches for its disk, and it has copied all that the peer which is up holds.

I first kept it out, because [one kind of snapshot](L30-old-disk-votes.md) passes for a restart. But such a disk votes anyway, so a progress line could already pass the records that it lacks.

**Tests.** `NodeTest#aProgressLineIsTaken*` and `#aFabricWithoutCounts*`, `WitnessTest#itAlsoSaysWhereAStreamEnds` and `#anEmptiedOneDoesNot`.
`PitfallTest#aNodeWithItsOwnDiskVotesAgain*` asserted the old doubt, and now asserts the right end.

**Cost.** In the case of that snapshot, which takes three faults, a read denies records where it used to wait.
