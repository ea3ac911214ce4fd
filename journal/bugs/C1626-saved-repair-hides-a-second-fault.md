# C1626: a saved, unapplied repair hides a second fault (open)

**Found by** a model testing the fix of [C1403](C1403-half-applied-repairs-on-real-routers.md) on real FRR, which caused it. It showed in four histories.

**How it showed.** Both spines had a blackhole, and one's removal was saved but not applied. 20 s later the answer was `in_flight`, with no cause. 183c517 named the other line, in an incomplete answer with a spurious cause.

**Cause,** by reading. `CauseSearch.aloneOrInSets` tries no sets while a router holds what a saved repair removes, however long. Faults that each suffice need a set.

**Not fixed,** for lack of time, **and not undone:** with a loop for one of the faults, 183c517 gave no answer at all in 25 s. Left to try: search the moment before the save, or allow sets of two.

**Test.** Its script in checks/known-bugs is expected to fail.
