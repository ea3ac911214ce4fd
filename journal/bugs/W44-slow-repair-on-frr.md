# W44: after a slow repair on FRR, the guilty line was no longer named

**Found by** a model running `RealFrrTest`, on the rebuilt diagnosis. Release 0.1.0 did not have it.

**How it showed.** A deny was named while its loss lasted. Once it had been taken back, the answer was incomplete, and named `bgp_route_missing` instead. Two or three of the lab's ten faults did so in each run.

**Cause.** FRR waits a second before it applies a changed policy. After half a second, the adapter records that the route is due and missing.
A spell's causes are those of its last moment, and by then only that entry stood in the way.

**Fix.** Where a spell was ended by a repair, and its causes include an entry of unrecorded origin that came after that repair, `Why` explains the moment before the repair.
No duration is involved.

Three of five runs under load then showed a second form. A hijack's withdrawal reaches the spines before the leaves, so its last 40 ms are a loop, and the
answer stayed `in_flight`. There too the moment before the repair now decides, if it names the same causes and leaves nothing in flight.

**Tests.** `FabricTest.aRepairThatIsSlowToBringARouteBackLeavesTheLineAsTheCause`, with a delay of 10 s, and `twoLinesAMomentApartThatHijackHalfARackAreBothNamed`.

**Cost.** One more search, for such answers only.

**Not chosen.** A longer wait in the adapter only moves the limit. While the route is still missing, the answer goes on naming the entry, since nothing yet shows that it will come.
