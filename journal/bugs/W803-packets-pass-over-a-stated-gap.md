# W803: a complete `packets` passes over a stated gap of a switch off the tables' path

Found by a model testing shedding: 0 of 250 dropped packets were listed.

**Cause.** To tell shedding from a death, `PacketSearch.shed` wanted the gap to begin before the packets' mark. Under overload the gap's record overtakes that mark.
And a late switch off the path was excused even though its counts showed the pair.

**Fix.** Every gap counts but the time between two incarnations. A switch is needed if it counted the pair's packets, or if its counts are unknown while some are unaccounted for.

**Test.** `UnknownCountsTest.aSwitchOffTheWayThatCountedPacketsIsNeededToListThem`.

**Cost.** Where the counts do not add up, `packets` also makes the reads that `traffic` does.
