# C11: with one node down and another restarted, a progress line was refused

**Found by** a model reviewing release 0.1.0.

**How it showed.** Both live nodes refused a lone progress line, and all after it, until the third returned. In that state 97 of 115 questions about acknowledged time were `unreachable`.

**Cause.** The loader wanted to be certain where the stream ended, which takes two replicas that have caught up. A restarted node has not, until it has heard from both peers.

**Fix.** The loader takes the best end that it can read, and lets the vote decide. One of any two voters has each acknowledged record, and objects to a mark that passes it. The loader then reads the end again, and sends the line once more.

An answer that rests on a stream's absence, as `why` does in a fabric without counts, stayed `unreachable` after that. Now the restarted node is a witness of absence if a peer vouches for its disk, it has copied all that this peer holds, and it either stopped cleanly or had already seen the third node down.

| Who is a witness | One down, another restarted | Simulation |
|---|---|---|
| Only a node that has caught up with both peers, as before | `unreachable` | Passes |
| Any node that may vote | Complete | Seed 2832 of about 3,000 failed |
| Chosen | Complete | Passes that seed |

In that seed a disk was put back to a snapshot from just before its crash. The peers' memory of a disk lags by up to 0.2 s, so it passed for current, and it denied a record that it had acknowledged with the node that was now down. A crash beside a live peer always leaves that doubt, so "incomplete" is then the true answer. The disk's note keeps the doubt across restarts.

**Tests.** `NodeTest#aProgressLineIsTaken*` and `#aFabricWithoutCounts*`, `WitnessTest#itAlsoSaysWhereAStreamEnds*`, `#orIfItStoppedCleanly` and `#anEmptiedOneDoesNot`, and `OldDiskTest#aSnapshotFromJustBeforeACrash*`.

**Cost.** Two new fields in the disk's note. [The snapshot that passes for a restart](L30-old-disk-votes.md) can now deny records where it used to wait, if it was taken of a stopped node.
