# W148: a silent loss that an outage interrupted had a share of 0

**Found by** a model testing the answers.

**How it showed.** A spine lost 10% until an outage kept the packets from it. That part was listed with a share of 0.

**Cause.** The share was that of the intervals with the same paths as the last one's end, which lay in the outage.

**Fix.** It is that of the paths just before the loss ended.

**Tests.** `SilentLossEdgesTest.anOutageThatInterruptsItLeavesItsShare`, seen to fail without the fix.

**Cost.** None.
