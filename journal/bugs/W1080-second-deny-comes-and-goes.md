# W1080: a second deny of the same packets is a cause or not by chance

**Found by** a model, with `NeutralChangesTest` (2 of 1,000 seeds from 77001000).

**How it showed.** In 77001309 a deny of an idle port, under a block of all ports, is named only from a late window. In 77001402 a permit that changes nothing takes the default deny out of the causes.

**Cause.** Not traced. Probably the counts that show a port idle are read only from an early window, and the set of causes that is found first depends on the order of the branches.

**Fix.** Not fixed.

**Test.** `NeutralChangesTest.alsoWhereASecondDenyTakesTheSamePackets` is expected to fail.

**Cost.** None.
