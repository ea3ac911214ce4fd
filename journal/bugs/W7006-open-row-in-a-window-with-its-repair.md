# W7006: a row was open though its window held the repair

**Found by** a model testing the lists after the first fixes. 47 of 122 complete lists around a repair had that, for up to a second. The fix of W6161 had brought it.

**Cause.** A pair's own window ends with its counts, a little before the list's. What came after was left open, since another drop might carry the loss on.

**Fix.** It is left open only if the sweep shows that the pair has come to a drop since.

**Test.** `WideIncidentsTest.aRepairEndsItsRowThoughTheCountsAreALittleBehind`.
