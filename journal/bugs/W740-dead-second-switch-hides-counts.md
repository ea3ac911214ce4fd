# W740: while one of a source's two switches is dead, all the pair's counts are thrown away

Found by a model testing the answers and lists. With one of a rack's two switches recorded as down, a spine silently lost half of the packets.
`why` was a complete `no_fault` with "0 sent", `losses` was empty, and `traffic` had no packets.

**Cause.** `PairCounts` left intervals out by one rule and reported lacks by another. The first needed every switch that the rack had in the window,
and the second excused a dead one.

**Fix.** [One rule](../decisions/unknown-counts.md) gives both. A source is needed only while the trace has packets enter there, and a switch that is down counted nothing.
The two rules also differed for a second switch that began to count later than the first, and for a rolled-up interval that reaches into a gap outside the window.

**Test.** `UnknownCountsTest.aSourcesDeadSecondSwitchHidesNoCounts` and `aChartThatLeavesOutTheSecondOfItsDeathIsIncomplete`.

**Cost.** `traffic` is incomplete over the second whose counts died with a switch. It used to list that second only under `gaps`.
