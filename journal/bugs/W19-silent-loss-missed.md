# W19: silent loss was missed, or called over

**Found by** a model reviewing release 0.1.0.

**How it showed.** A window that ended in a silent loss was `no_fault`, a loss beside a repaired fault was hidden by it, and one with two quiet seconds was over. Another pair's loss added a switch to `at`.

**Cause.** The second that the window cuts was left out, and a lull was taken for the end.

**Fix.** See silent-loss.md and silent-loss-and-paths.md, and W33 for a loss that changes its place.

**Test.** `CountsTest.aWindowLeavesOutASecondWhoseLossMayLieOutsideIt`, `silentLossThatOutlastsARepairedFaultIsTheLatest` and `aLossThatHasHadQuietSecondsIsNotOverAfterTwoMore`; `SilentLossEdgesTest.anotherPairsLossInTheBucketIsNoPlaceOfThisOne`.

**Cost.** Where the counts cannot tell whether a loss is over, the answer is incomplete.
