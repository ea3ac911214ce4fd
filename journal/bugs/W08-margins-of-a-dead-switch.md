# W08: the 3 s around a switch's death counted as known

**Found by** a model reviewing release 0.1.0.

**How it showed.** One stated window gave `no_fault`, and `cause` once the last records of the switch had come. In the lists, an instant of being down excused all of its missing counts.

**Cause.** The margins were excused along with the time that it was down.

**Fix.** A margin in which packets reach the switch is a lack, unless the death causes a spell anyway, or the pair's own counts of that second show no loss beyond the tables'.
`AllPairs` excuses counts only within 3 s of being down.

**Test.** `UnknownTimeTest.theMomentsBeforeADeathAreUnknownWhereverTheWindowEnds`, `unlessTheirPacketsWereCountedAndArrived` and `soAreThoseAfterItsReturn`; `LossSearchTest.aMomentOfBeingDownDoesNotExcuseAllOfASwitchsCounts`.
Two tests pinned the bug: `WhyTest.aDeadSwitchIsLaggingButNotMissing` now asks from the death on, and the dead switch of `LossSearchTest` has traffic in its margin.

**Cost.** Without counted traffic, a window that holds a switch's death is incomplete even if routing avoided it.

With counts, a late record can still add a predicted spell on headers that nobody sent in those seconds. Without that exception, every death in a busy fabric would leave 15 minutes of healthy answers incomplete.
