# W4200: a spine that was behind could lend its old decisions to its whole plane

**Found by** reading, half an hour after [classes of switches](../decisions/switch-classes.md) were built. It was never released, and no run showed it.

**Cause.** A group's first switch is decided, and then its tables are read again to be compared with the others'. If its mark is before the span's start, a late record can change what it held at that start between the two.
The others then matched its new tables, and were given the decisions from its old ones. The answer was incomplete, but could miss a loss on switches that were not behind.

**Rule.** A model's mark must have reached the span's start. Any later record then shows as a change within the span, which ends the class.

**Test.** `SwitchClassesTest.aModelThatCatchesUpWhileItIsTracedGivesTheOthersNoneOfItsOldWays`.
