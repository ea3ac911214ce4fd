# K52: four leads on real networks

**Found by** a model that left them in the journal as not followed.

**How it showed.** A bridge with one port and `flood off` was a complete `no_fault`. A rule behind the main table was passed over even when that had no route.

**Cause.** Bridges with one port were skipped, as were all such rules.

**Fix.** A forwarding port is judged even if it is alone. A rule behind the main table diverts if its table leads to a rack that the main one does not route.

**Test.** `KernelListingTest.aBridgesOnlyPortIsSelectiveIfItFloodsNothing` and `aRuleBehindTheMainTableDivertsWhatThatHasNoRouteFor`. The older test of such a rule had an empty main table, and so asserted this bug. It now has a route.

**Cost.** None.

**The third lead** was real too. A discard that came during a total loss of probes was a complete answer, so undoing it was said to restore all. If no probe arrived in
the 6 s before a fault, while the tables lost none, the answer is now incomplete (`ProbeCoverageTest.aDiscardThatCameWhileAllWereLostIsNoSureRepair`).

**The fourth,** 1,481 of 1,480 probes arriving, was not reproduced. By reading, `Prober.send` leaves a probe out of `sent` if it was held up for a quarter of a second, and that one may still arrive.
Counting it would instead make a stalled probe look like loss, so this is unchanged.
