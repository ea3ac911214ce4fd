# W150: an older loss was listed as predicted beside an idle quarantine

**Found by** a model testing the answers. [W141](W141-standing-loss-had-an-invented-share.md)'s fix brought it in.

**How it showed.** One leaf denied 90% of the packets, and the other then quarantined an idle host. `context.earlier` had the first as predicted, at 50%.

**Cause.** The quarantine took a few of the older loss's headers first. That counted as shared drops, and left no interval.

**Fix.** A standing loss is measured at its own entries only.

**Tests.** `MixedFiltersTest.anOlderLossKeepsItsShareBesideAnIdleQuarantine`, seen to fail without the fix.

**Cost.** None measured.
