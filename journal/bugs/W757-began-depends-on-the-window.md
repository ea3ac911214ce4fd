# W757: `began` is null if the window begins in or just after a switch's gap

Found by a model testing the answers and lists. Windows on both sides of the gap gave second 10.

**Cause.** A switch keeps its last known tables through a gap, but a read that began inside one had no tables until its end. The outage then seemed to start anew.
The finder's guess, the seam in `RecordedForwarding.longer`, was only where it showed.

**Fix.** `RecordedTables` reads such a table again from the last moment before the gap.

**Test.** `UnknownCountsTest.anOutageThatOutlastsAGapHasOneBeginningInEveryWindow`.

**Cost.** One more round of reads for that switch, from the store and not the index.
