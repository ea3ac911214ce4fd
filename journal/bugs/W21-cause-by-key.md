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

## A deleted line as the reason

An output is not recorded again when only its reason changes, so `explain` of a key showed the line that first made it, even once that was deleted and another kept it.

Records cannot change, so `CurrentReasons` adds a second tree, `current`, when a line or event behind the key's version no longer stands: its removal, and what holds the tuple now. That is the current version of each
tuple on the way, or, where a cited one is gone, the witness that the declared rules find in the recorded state. An app without rules that recorded no new reason gets the removal alone.
Recording each output again was rejected: it would rewrite every switch's entry for a change that moves no packet.

**Tests.** `ExplainTest.anEntryThatAnotherLineKeepsIsExplainedByThatLine`, and `declaredRulesNameTheLineThatKeepsAnEntryWhichCitesAnother`, which was not run before the fix.

**Cost.** One more read for each line and event in the proof; not measured. The reply has one more field. Adding these records to `roots` and `vertices` came first, and was dropped: programs, the promise check among them, take those for exactly the version and its ancestors.
