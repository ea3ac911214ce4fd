# W804: shed packets make a complete answer blame an innocent deny

Found by a model testing shedding. Two denies shared a counter, and the packets that would have divided it were shed. The newer deny got the older one's drops.

**Cause.** `Drops` fell back on what silence and steps suggest, which is meant for writers that record no packets.

**Fix.** Neither is used for drops whose packets lie in a gap, or are more than 3 s late. The answer is then incomplete, and names the switch.

**Test.** `UnknownCountsTest.silenceDoesNotStandInForPacketsThatAreShedOrLate`.

**Cost.** The guess was often right, and those answers are now incomplete too.
