# K37: `PaceTest` passed even if a delayed node copied no packets

**Found by** a model reading the history of the tests. [A second one](../runs/review-of-weakened-tests.md) found that one assertion was too weak.

**Cause.** d26dfe86 changed the rate demanded of packets from 1 to 3 MB/s to `isZero()`, in whole megabytes. That is a ceiling with no floor.

**The fix.** `withNothingToSpareItCopiesStateJustFasterThanDevicesWriteAndPacketsTrickle` keeps the ceiling, and demands in bytes the 64 KiB/s from each peer that docs/replication.md states.
The product passes unchanged, so the fix cost nothing.

**What failed.** Demanding it only at the test's delay of 0.25 s still passed with the floor taken out of `Pace`, since the rate has fallen only to 141 KiB/s by then. So it is also demanded at a delay of 10 s.

**Not put back.** The 1 to 3 MB/s of packets, and the 25 to 30 MB/s from before 7f62b80e. No promise gives a rate, and P103 is about the time after an overload, where the test demands over 100 MB/s.

**A lead, from reading alone.** The test assumes four peers. With the two of a three-node cluster, a delayed node copies state at 0.6 of what devices write, and so falls further behind while the delay lasts.
