# N32: the FRR adapter vouched for a table while it held a change back

**Found by** a model running CI, where `RealFrrTest` failed. It showed again in one of five runs under load.

**How it showed.** A second after a route-map began to deny a rack, the answer was a complete `unexplained`: 27% of the probes were lost, over tables that delivered.

**Cause.** A change that the rules cannot explain yet waits 0.5 to 2 s before it is recorded. Meanwhile the router's marks went on, since its socket had been read to the end.

**Fix.** `HeldChanges` notes when each change was heard, and a router's marks stop before the oldest that is not recorded.

**Test.** `FabricTest.aTableIsNotVouchedForWhileAChangeOfItWaitsToBeRecorded`. Five copies of `RealFrrTest` at once then passed, where all five had failed, for this and the reasons in [W44](W44-slow-repair-on-frr.md).

**Cost.** A live window can end up to 2 s earlier while a router's change is held.

**Also changed.** One failure was the test's own: it began the next fault while a session of the last was still down, and the missing path was rightly named too. It now waits for every path.
