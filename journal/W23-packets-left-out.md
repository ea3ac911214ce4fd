# `packets` left packets out

**Found by** a model reviewing release 0.1.0.

**How it showed.** With `--port`, only a switch's latest 100,000 packets were sifted, and older ones passed for the latest. Packets that ended off the
tables' way gave a complete 0.

**Cause.** `PacketSearch` made one read of each switch that the tables named.

**Fix.** It reads each device backwards in pages until it has enough, and says `too_large` after 5 million. Unless the counts show that every packet
ended on the tables' way, it asks every device whose own counts do not rule them out. Asking all for their packets was the first try, and reads every block of the fabric.

**Tests.** `ExplainTest.aPortsLatestPacketsAreFoundBehindManyOthers` and `packetsThatEndedOffTheTablesWayAreListed`.

**Cost.** A pair with silent loss, or with no counts, costs one read of every device (not measured).

**Still open.** `why` reads counts only where the tables send packets, and so says that no drop was reported.
`ExplainTest.whyNamesASwitchOffTheTablesWayThatReportedTheDrops` is expected to fail.
