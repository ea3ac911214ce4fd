# W672: complete `traffic` leaves out what switches off the tables' path counted (also W602)

Found by two models, testing the clients and the records. A deny that the hardware did not apply gave 0 delivered of 100, and a spine's 40 drops were left out.

**Cause.** The chart read only the source and the switches where the tables end packets.

**Fix.** Where sent is not delivered plus dropped, `OtherSwitches` asks the switches on the way and the destination's, takes off what vanished inside them,
and follows the cables outward for the rest. A switch whose unknown counts may have that rest is missing. `why`'s totals had the same mistake, and `losses` called
the delivered packets a silent loss in a complete list. That list is now incomplete.

Not chosen: reading every device would cost 6,000 reads for one stray packet. Always reading the destination in `why` would have made the unapplied deny
a complete cause, where the counts that do not add up now leave it incomplete.

**Test.** `UnknownCountsTest.aChartHasTheDropsOfASwitchWhereTheTablesEndNone` and `packetsThatArriveAgainstTheTablesAreCountedAsDelivered`.

**Cost.** A chart with any lost packet reads every switch on the way twice. Beyond 2 million switch-intervals it is incomplete (`too_large`), and still has the two ends' figures.
