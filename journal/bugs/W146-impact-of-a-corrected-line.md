# W146: `impact` of a corrected line missed its outage

**Found by** a model testing the answers.

**How it showed.** A line denied a rack until it was corrected, by a removal and an insertion. `impact FILE:LINE` began at the correction, and was complete and empty.

**Cause.** The edit before the last was looked for under the new key only.

**Fix.** It is looked for under the keys of both halves, and under that of a removed line which had the number before. Under another key it reaches back one default window at most: adapters record every edit that way, and a month of sound history would make the list incomplete.

**Tests.** `LossSearchTest.aLinesLifeBeginsWithTheFaultyTextThatHadItsNumber`, seen to fail without the fix, and `butAtMostADefaultWindowBeforeThatWent`.

**Cost.** The search for the line reads on until it has three records, and the window is longer. An outage that ended over a default window before the correction is outside it.
