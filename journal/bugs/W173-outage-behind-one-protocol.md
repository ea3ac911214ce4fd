# W173: an outage that came and went behind a deny of one protocol was denied

**Found by** a model testing the answers.

**How it showed.** One leaf had always denied UDP, and the other discarded the rack's packets for 50 s. `why` was a complete `never_worked`, and the discard's `impact` was complete and empty.

**Cause.** As for [N83](N83-fault-behind-one-protocol-misdated.md).

**Fix.** The answer and the lists are `unmodelled`, and the answer says which switch lost the other protocols, and until when.

The outage is not diagnosed. Sets of headers have no protocol, so it cannot be a spell beside the deny's, and adding one would touch every trace and replay.

**Test.** `BlindSpotsTest.oneThatAlsoGoesBehindItLeavesTheAnswerAndItsImpactIncomplete`, written with the fix.

**Cost.** As N83's.
