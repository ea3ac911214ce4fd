# W755: a line's harmless first text was a confirmed cause

**Found by** a model testing answers and lists.

**How it showed.** A deny of unused port 23 was edited to 443. From a window after the edit, both texts were causes.

**Cause.** Undoing the edit shuts port 23 again. That was excused only if the window showed port 23's outage.

**Fix.** The outages that the look back finds are judged too, each by the counts of its own time.

**Test.** `HarmlessLossTest.aTextThatShutAnUnusedPortIsNoCauseOnceAnEditHasSpoiledIt`, also 2.5 hours later.

**Cost.** Up to 16 past outages are judged. One that the last hour's counts do not reach takes a trace and a read of 15 minutes of counts.
