# W1401: only one of two failed links was named after their repair

**Found by** the model that fixed [C1400](C1400-a-passing-difference-taken-for-a-repair.md), with random timings of two failed links in virtual time. 183c517 has it too.

**How it showed.** One link was named, in a complete answer: 3 of 400 histories.

**Cause.** The leaf had its route back before the spine. So the last moment's loss was at that spine, on a path that the other link is no part of.

**Fix.** If all of the last moment's loss began after the repair, the joint causes from before the repair are taken.

**Test.** `JointRepairsTest.bothAreNamedIfTheLeafHasItsRouteBackBeforeTheSpine` failed before.

**Cost.** [C1400](C1400-a-passing-difference-taken-for-a-repair.md)'s.
