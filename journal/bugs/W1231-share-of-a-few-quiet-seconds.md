# W1231: the share of three quiet seconds was given as exact

**Found by** a model testing recent fixes. It is the rest of W1120.

**How it showed.** Two denies shared a counter for 55 s. The answer had an exact 0.010, where 0.316 was counted.

**Cause.** Once the whole's bounds differed by over 1%, the newest exact stretch replaced them, whatever it said. The fix of W1120 had only moved that threshold.

**Fix.** A stretch speaks for the whole only if its share lies within the bounds of the whole and of every other stretch. Otherwise the whole's bounds are given.
The whole's alone would not do: 0.01 for 40 s, a shared counter, and 0.4 for 3 s give 0.01 to 0.49.

**Test.** `MixedFiltersTest.norIsTheShareThatOfAFewSecondsWhichTheOthersContradict`. Both cases failed before.

**Cost.** More shares have bounds. Where nothing contradicts a stretch, it is still taken for the time that cannot be divided.
