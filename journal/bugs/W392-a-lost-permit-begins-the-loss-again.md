# W392: a permit that went during an outage began it again

**Found by** a model running generated incidents.

**How it showed.** Seeds 94200081, 94200140, 61800111 and 93100054. A failure took some paths, then a permit went, and `began` was that of the permit.

**Cause.** `Choice.wouldTake` sets an older outage apart if it ends at the same entry as the newer. That is always so for two outages of one class.

**Fix.** It holds only between different classes.

**Test.** `HardMomentsTest.aSecondCauseOfAnUnbrokenLossDoesNotBeginItAgain`.

**Cost.** None.
