# W915: a paused sFlow adapter misdates its samples

**Found by** a model testing the adapters.

**How it showed.** 40 samples that waited out a pause of 8 s were dated 10 s into a total outage.

**Cause.** It had no check for a pause, and vouched for all time.

**Fix.** A sample that may have waited over 2 s ends the incarnation. What waits is thrown away, and that time is a gap. Sums are dated by their last sample.

**Test.** `SflowTest.samplesThatWaitedOutAPauseLeaveAGap`.

**Cost.** It looks at an idle socket every 10 ms.
