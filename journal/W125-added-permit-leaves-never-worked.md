# W125: after the missing permit is added, the loss seems to go on

**Found by** a model testing the fixes to finding the loss.

**How it shows.** A default deny refuses a new service until its permit is added. Every packet then arrives, but a window that holds the drops is `never_worked`, with no end. The loss that ended is under `earlier`.

**Cause.** `UnusedPorts` judges an entry for the whole window, so drops under its earlier headers make it used to the end.

**Not fixed,** and not tried. A leak would have to end where its entry's headers change and the new ones go unused, but unused ports are a set of sites, with no times.

**Tests.** `AllowListTest.aLossEndsWhenItsMissingPermitComes` is expected to fail.
