# W174: an unused permit that went during a blackhole was confirmed

**Found by** a model testing the fixes. [W164](W164-two-allow-lists.md)'s fix brought it in.

**How it showed.** The complete answer named the removal and the default deny beside the blackhole, whose undoing alone brought every packet back. In another history, strays that varied made [W165](W165-removal-lost-in-the-default-deny.md)'s search name an unused permit.

**Cause.** No packet has met the removed permit's port since, so the counts cannot say whether it is in use. Before W164, a permit in use was left out of such an answer. W165 took any interval above the earlier ones for a rise.

**Fix.** Such an answer names both, and is `unrecorded`. A rise that blames a removal, or gives a filter its drops, must be beyond the spread of the drops.

**Tests.** `MixedFiltersTest.aPermitThatWentBehindABlackholeIsOnlyALikelyCause` and `straysThatVaryBlameNoRemoval`, written with the fix.

**Cost.** The answer is incomplete also if the port is in use. Ask about that port.
