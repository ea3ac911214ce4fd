# C6203: a standing deny of an unused port stalled scrapes and paging

**Found by** a model testing the lists under 400 racks. Scrapes took 3 to 20 s, against 0.1 s without the deny.

**Cause.** Its 159,600 pairs were sampled with 800 questions. All were asked again as the finding aged, and whenever a new fault shared one pair with it.

**Fix.** A deny of some ports that over 256 pairs meet is judged only for those with counted drops.

That first needed counts from every switch that has the deny. After the fix of W6453 an idle switch keeps none, and seven such leaves of 400 brought the stall back: 8.6 s for a scrape, and 22 s of CPU in 20 s. Asking only about those leaves' pairs still took 20 s of CPU. Findings are now kept by pair, so a new fault costs questions about its own pairs alone: under 0.1 s for a scrape, and 8 s of CPU on a busy machine. See [every-spell.md](../decisions/every-spell.md).

**Cost.** Such a fault is listed 3 to 8 s late, and without its idle pairs.

**Test.** `WideIncidentsTest.aWideShutPortIsAnIncidentOnlyOfThePairsThatUseIt`, `onlyThePairsOfASwitchThatKeepsNoCountsAreTakenToUseIt`, `aNewFaultCostsQuestionsOnlyAboutItsOwnPairs`.
