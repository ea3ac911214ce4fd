# C1626: a saved, unapplied repair hides a second fault

**Found by** a model testing the fix of [C1403](C1403-half-applied-repairs-on-real-routers.md) on real FRR, which caused it. It showed in four histories.

**How it showed.** Both spines had a blackhole, and one's removal was saved but not applied. 20 s later the answer was `in_flight`, with no cause. 183c517 named the other line, in an incomplete answer with a spurious cause.

**Cause,** by reading. `CauseSearch.aloneOrInSets` tries no sets while a router holds what a saved repair removes, however long. Faults that each suffice need a set.

**Fix.** While a router is late, `CauseSearch.partByPart` tries only sets in which each undo mends a part of the loss. That takes one step for each place of loss. It does not look for a smaller set, so the answer stays `in_flight`, but names the other line.

**Not chosen.** To try all sets again: with a loop for one of the faults, 183c517 gave no answer at all in 25 s.

**Test.** `FabricTest.aRepairThatIsSavedAndNotAppliedHidesNoSecondFault`, which failed before.
