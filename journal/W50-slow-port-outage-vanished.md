# W50: an outage vanished if one recovery both began and ended it

**Found by** a model testing the fixes to diagnosis. It came with the fix for [W02](W02-clock-ahead.md), and release 0.1.0 did not have it.

**How it showed.** A monitor reported a link up, routing took it back into use, and the port came up 60 s later. Half of the packets were lost meanwhile. Once that was over, the answer was a complete `no_fault`.

**Cause.** `Transients.isAfterRecovery` took any such leak for the order in which one recovery was recorded, however long it lasted.

**Fix.** It holds only for a leak that is no longer than a transient may be.

**Test.** `ReroutingTest.aPortThatComesUpLongAfterItsLinkLosesPacketsMeanwhile`.

**Cost.** None.

**Left.** A port that is up to 5 s late is still not listed, even as a transient.
