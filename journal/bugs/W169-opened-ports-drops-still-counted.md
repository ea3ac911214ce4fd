# W169: the drops of ports that were open again still counted

**Found by** a model, with random histories of filters and a brute-force truth.

**How it showed.** An idle quarantine was `observed`, by an outage on its switch that was over. A removed permit's share included a port that had since been opened.

**Cause.** Both were taken from the counts of the whole spell.

**Fix.** Denies are `observed` by the drops since the spell last let a port through. The share is averaged since its entries last denied other headers, if there are drops.

**Tests.** `MixedFiltersTest.anOutageThatIsOverIsNoEvidenceForAnIdleQuarantine` and `norAreTheDropsOfAnOpenedPortPartOfAShare`, seen to fail without the fix.

**Cost.** Just after an edit the share rests on few intervals.
