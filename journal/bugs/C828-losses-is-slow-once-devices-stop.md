# C828: `losses` takes 40 s once the devices have stopped

Found by a model using the page.

**Cause.** With no counts in the window, a large fabric was taken for one that counts nothing, and 10,000 pairs were traced until the time ran out.

**Fix.** Only counts that have arrived show that nothing was counted. Otherwise the list names the lagging switches and traces no pair for that.

**Test.** `LossSearchTest.aLargeFabricThatHasStoppedRecordingIsNotTakenForOneThatCountsNothing`. **Cost.** That incomplete list no longer has the pairs that the last known tables break.
