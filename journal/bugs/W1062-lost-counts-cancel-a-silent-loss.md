# W1062: the counts that a dying switch took along cancelled a silent loss

**Found by** a model testing the answers. With over 50 racks, `losses` was complete and empty: 400 packets that arrived uncounted made up for 400 that were lost later.

**Cause.** Pairs are chosen by their sums, in which a dead switch is excused.

**Fix.** The pairs of such a switch's racks, and any with a surplus, are judged by their intervals, as for [W1055](W1055-burst-hides-a-silent-outage.md).

**Test.** `LossSearchTest.packetsThatADyingSwitchDidNotCountCancelNoLoss`. **Cost.** Two or three reads for each of those pairs.
