# C11: with one node down and another restarted, a progress line was refused

**Found by** a model reviewing release 0.1.0.

**How it showed.** Both live nodes refused a lone progress line, and all after it, until the third returned. In that state 97 of 115 questions about acknowledged time were `unreachable`.

**Cause.** The loader wanted to be certain where the stream ended, which takes two replicas that have caught up. A restarted node has not, until it has heard from both peers.

**Fix.** The loader takes the best end that it can read, and lets the vote decide. One of any two voters has each acknowledged record, and objects to a mark that passes it. The loader then reads the end again, and sends the line once more.

A read of state that a mark covers is complete in that state. **Still open:** an answer that rests on a stream's absence, as `why` does in a fabric without counts, is `unreachable` until the third node returns or is replaced.
Only the restarted node could vouch for the absence, and [it cannot always tell that its disk is old](L30-old-disk-votes.md). Counting it as a witness would turn that case from a wait into a wrong answer, so I did not.

**Test.** `NodeTest#aProgressLineIsTakenWithOneNodeDownAndAnotherRestarted`. `#aFabricWithoutCountsIsDiagnosedWithOneNodeDownAndAnotherRestarted` is expected to fail.

**Cost.** None.
