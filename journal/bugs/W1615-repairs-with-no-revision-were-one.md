# W1615: repairs with no revision were taken for one

**Found by** a model testing the fixes of answers. The fix of [W1352](W1352-repair-by-delete-and-add.md) caused it.

**How it showed.** Two lines each lost a pair's packets, and no line had a revision. The first one's entry was deleted by hand, and its line put right. The second was repaired 20 s later.
The complete answer was about the time before the deletion, and named the line that was long repaired too.

**Cause.** `Spell` took lines with equal revisions for one repair, also if both were empty. Until then it had asked that only of lines that were on their way together.

**Fix.** With no revision, a line is no part of a repair that was made after it took effect.

**Not chosen.** To demand equal times of such lines, as `BaseChanges` does. That would also part lines that were saved a moment apart and deployed together.

**Test.** `RepairByDeleteAndAddTest`; both cases of a later repair failed before. On a node, 8 histories with a deletion by hand now give the same answers as their twins without it.

**Cost.** None is known.
