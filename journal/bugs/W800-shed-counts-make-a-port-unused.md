# W800: shed counts make a denied port "unused"

Found by a model testing shedding. A port's clients tried for 6 s and gave up while its switch shed counts. Later windows got a complete `no_fault`, and empty lists.

**Cause.** `Traffic.use` saw only the known intervals, so a gap read as silence. It looked for gaps in one minute, from when *any* of the headers was first shut,
which an older filter moved. `losses` never took over the doubts of use at all.

**Fix.** Headers are unused only if the counters that they fed are known for all the time that was looked at. Another device's gap counts only
if such a counter rose in the intervals that it leaves out. The lists have the same doubts.

**Test.** `UnknownCountsTest.aPortWhoseDropsMayLieInAGapIsNotUnused` and `anotherSwitchsGapMattersOnlyIfTheFilterDroppedSomeInIt`.

**Cost.** After a filtering switch lost counts while the pair was sending, its filters are in doubt until the gap is over an hour before the window.
In return, a gap of the other end no longer puts them in doubt.

**A mistake in the first fix.** It noticed the filter's gap only in intervals that had some row, and so missed one that the source shared (`norIfTheSourceShedTheSameSeconds`).
