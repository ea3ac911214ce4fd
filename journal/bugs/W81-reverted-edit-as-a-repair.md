# An edit that was taken back was a repair on its way, for good

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A deny was added, narrowed, and given its first text again. The complete answer said that the second edit was a repair on its way.

**Cause.** Reverted edits cancel out, so the cause is the first text. Any other text counted as the undoing of a line that had no earlier one.

**Fix.** Not if later edits have led back to the faulty text.

**Tests.** `SettledChangesTest.anEditThatWasTakenBackIsNoRepair`, seen to fail without the fix.

**Cost.** None.
