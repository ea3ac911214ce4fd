# W06: a monitor or inventory that lagged was not reported

**Found by** a model reviewing release 0.1.0.

**How it showed.** A window gave a complete `no_fault`, and `switch_down` once the monitor had caught up.

**Cause.** Only the switches' coverage was checked.

**Fix.** `PathHistory.lacks` checks each monitor for the time that it was listed, and `Losses` the inventory. Both serve `why` and the lists.

**Test.** `UnknownTimeTest.whatALaggingMonitorOrInventoryHasNotSaidIsMissing` and `soIsAGapInEither`. `WhyTest` had a silent monitor in its healthy answer, which pinned the bug; it no longer silences it.

**Cost.** Answers are incomplete while either is behind. A feed that never sends `progress` for its inventory, against the guide, gets only incomplete answers.
