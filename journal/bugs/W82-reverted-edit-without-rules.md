# Without rules, a line that was edited and reverted was no cause

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A deny was added, narrowed, and given its first text again. The answer was `unknown`, with no cause.

**Cause.** With both edits undone, the entry is as it is recorded, so the search followed its last record, which leads only to the revert.

**Fix.** It also follows the version that holds in that record's place.

**Tests.** `HiddenReasonsTest.aFaultyLineThatWasEditedAndRevertedIsStillTheCause`, seen to fail without the fix.

**Cost.** None known.
