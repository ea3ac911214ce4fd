# `packets` left packets out

**Found by** a model reviewing release 0.1.0.

**How it showed.** With `--port`, only a switch's latest 100,000 packets were sifted, and older ones passed for the latest. Packets that ended off the
tables' way gave a complete 0.

**Cause.** `PacketSearch` made one read of each switch that the tables named.

**Fix.** It reads each device backwards in pages until it has enough, and says `too_large` after 5 million. Unless the counts show that every packet
ended on the tables' way, it asks every device whose own counts do not rule them out. Asking all for their packets was the first try, and reads every block of the fabric.

**Tests.** `ExplainTest.aPortsLatestPacketsAreFoundBehindManyOthers` and `packetsThatEndedOffTheTablesWayAreListed`.

**Cost.** A pair with silent loss, or with no counts, costs one read of every device (not measured).

## `why` said that no drop was reported

It read counts only where the tables send packets. If those switches neither reported most of a loss nor swallowed it, `OffTheWay` now follows the cables outward, ring by ring, until it has found most of it.
The answer's totals include those drops. Asking every device was rejected: saved evidence holds no list of devices, and a packet reaches no switch without a cable.

**Tests.** `ExplainTest.whyNamesASwitchOffTheTablesWayThatReportedTheDrops`, and `soDoesItOneThatIsSeveralCablesAway`, which was not run before the fix.

**Cost.** A silent loss that no switch accounts for reads the links and the pair's counts of the whole fabric; not measured.
