# A cause by key was the citing record itself, or a later one

**Found by** a model reviewing release 0.1.0.

**How it showed.** A record that cited the version which it replaced was its own cause. One that shared its time with a later version of the key got
that one. Both proofs were complete.

**Cause.** A citation was resolved by time alone.

**Fix.** `Citation.comesAfter` knows a version that is the citing record, follows it in its stream, or cites one that does. The versions of that
instant are then read, and the last one before it is taken. Proofs and replay share this, and a sweep keeps all that the second read could give. The
second read is made only then, so that other saved evidence still repeats.

**Tests.** `ExplainTest.aCauseCitedByKeyIsNeverTheRecordItselfOrALaterOne`.

**Cost.** A sweep may keep one more version for a citation by key.

**Still open.** An output is not recorded again when only its reason changes, so `explain` still shows the line that first made it, even once that is
deleted and another keeps it. `ExplainTest.anEntryThatAnotherLineKeepsIsExplainedByThatLine` is expected to fail.
