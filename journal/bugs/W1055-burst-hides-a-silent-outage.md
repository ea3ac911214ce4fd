# W1055: a burst hid a silent outage from `losses`

**Found by** a model testing the answers. With over 50 racks, a complete list left out a pair that had lost all its packets for 4 s.

**Cause.** Pairs are chosen by their sums, and what was gone was held against the floor of an average second. A burst raises that.

**Fix.** If enough is gone to fill a quiet second, the pair's own intervals are read from the switches that counted it, and `LossRuns` decides as it does for `why`.

**Not taken.** Tracing all such pairs: with any background loss that is every busy pair.

**Test.** `LossSearchTest.aBurstHidesNoOutageOfAQuietSecond`.

**Cost.** Two reads for each pair that lacks three packets or more, below the floor. With over 10,000 of them the list is `too_large`.
