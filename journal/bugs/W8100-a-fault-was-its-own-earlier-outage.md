# W8100: a fault that began below the floor was also listed as an earlier outage

**Found by** a model that profiled questions across a floor.

**How it showed.** A filter came at second 4 and stayed, and a sweep put the floor at second 29. The counts of that time were still kept. A complete answer dated the loss to second 4, and also listed an `earlier` loss from 4 that had ended at 29. After a withdrawal it could list a silent loss instead. Of 175 such answers, 174 had one.

**Cause.** The trace shows all that came below the floor as if it had come at the floor. The counts were compared with that, so the drops before it looked unexplained. Only outages were dated with what sweeps had left.

**Fix.** If a leak came below the floor, the intervals before the floor show no loss of their own. The switches where that leak ended packets are asked for their counts, so the totals add up.

**Test.** `GapsAndFloorsTest.theCountsOfAFaultFromBelowTheFloorAreNoEarlierOutage`.

**Cost.** Beside such a fault, a separate loss that only counts show is not listed if it ended below the floor. One that the tables show never was.
