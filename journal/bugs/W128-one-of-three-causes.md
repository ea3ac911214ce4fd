# W128: one cause was named where three must be undone

**Found by** a model measuring accuracy on unused seeds.

**How it showed.** In seed 97000014 a line is removed and put back four times, and three slow switches each show another removal. The answer named the first. The simulator is right.

**Cause.** The search did find all three. The rule that [edits which lead back to a text cancel out](W67-reverted-edits-blamed.md) then took the three removals for such a run.

**Fix.** They cancel out only if the line had no other text in between. Here it was repaired twice.

**Test.** `HardMomentsTest`, seed 97000014.

**Cost.** None.
