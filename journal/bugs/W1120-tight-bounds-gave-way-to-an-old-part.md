# W1120: tight bounds gave way to the share of three old seconds

**Found by** a model testing the fixes of overlapping faults. The fix of W412 caused it, and no release had it.

**How it showed.** One packet in flight gave a complete share of 0.010, where 0.762 was counted.

**Cause.** Any bounds at all sent `CountedShare` to look for an exact part.

**Fix.** Bounds within 1% are kept, and stated.

**Test.** `MixedFiltersTest.aFewSharedDropsDoNotMakeAQuietTimeTheShare`.

**Cost.** None.
