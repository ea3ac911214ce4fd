# Gap records stayed on the heap, and cost quadratic time

**Found by** a model reviewing release 0.1.0.

**How it showed.** Five hours of late counts made `why` take 7.5 s in place of 0.1. 340 gaps with long reasons ended a node, and 150,000 `restated`
lines held all writes for 13 s.

**Cause.** Every gap record was kept decoded, in a list that was copied for each new one and parsed for each read.

**Fix.** `GapSummary` keeps holes, not records. Beyond 64, one that overlaps the last is merged with it. At 4,096 of a kind in one incarnation, the
half that lie closest together are merged. The manifest keeps its format. Comparing it with the history in memory showed another fault: a gap in the
counts hid the time that a restart took to restate.

**Tests.** `ManyGapsTest`, and `StateHistoryPropertyTest`.

**Cost.** Past 4,096 separate gaps, the shortest spans between them read as gaps too.
