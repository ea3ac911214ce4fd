# L666: `flush` was true while counts were unsaved

**Found by** a model testing the agent and the clients.

**How it showed.** After a true `flush` and a kill, the cluster had 7 of 1,007 counted packets.

**Cause.** Only `close` wrote intervals that were still open.

**Fix.** `flush` does too. Rows add up, so the rest of the interval follows later.

**Test.** `LedgerTest.aFlushSavesTheCounts*`. `TrafficTest.countsAreWrittenOnlyOnce*` asserted the bug, by moving time on with `flush`. It now polls, with the same assertions.

**Cost.** One more block for each device that has counts in hand at a flush.
