# K52: four leads on real networks

**Found by** a model that left them in the journal as not followed.

**How it showed.** A bridge with one port and `flood off` was a complete `no_fault`. A rule behind the main table was passed over even when that had no route.

**Cause.** Bridges with one port were skipped, as were all such rules.

**Fix.** A forwarding port is judged even if it is alone. A rule behind the main table diverts if its table leads to a rack that the main one does not route.

**Test.** `KernelListingTest.aBridgesOnlyPortIsSelectiveIfItFloodsNothing` and `aRuleBehindTheMainTableDivertsWhatThatHasNoRouteFor`. The older test of such a rule had an empty main table, and so asserted this bug. It now has a route.

**Cost.** None.
