# W1060: the return of a rack's second switch hid a silent outage

**Found by** a model testing the answers. All packets vanished in that second, and `why` had a complete `no_fault`.

**Cause.** The counts at the edge of a switch's death are excused, and their interval is left out with all that the other switches counted in it.

**Fix.** They are not excused if the other sources' packets fall short, or packets vanished inside a switch on the way. The answer then names the switch's gap.

**Not taken.** Giving the loss as the answer: its share would be of a part of the packets.

**Test.** `UnknownCountsTest.theLastSecondOfASourcesSecondSwitchHidesNoLoss`.

**Cost.** One read of each switch on the way, for each such edge in the window.
