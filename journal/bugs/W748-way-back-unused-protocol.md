# W748: a deny of an unused protocol broke the way back

**Found by** a model testing answers and lists.

**How it showed.** `why 1 2` said to ask `why 2 1`, which said `no_fault`.

**Cause.** The way back excused loss on some ports by a rule of its own, and never looked at counts.

**Fix.** `WayBack` leaves out the headers that the reverse question calls unused.

**Test.** `HarmlessLossTest.aDenyOfAProtocolBreaksTheWayBackOnlyIfItIsInUse`.

**Cost.** Where the way back loses something, its window is traced and its counts are read.
