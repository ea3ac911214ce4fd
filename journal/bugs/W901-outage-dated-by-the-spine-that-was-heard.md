# W901: while one spine is unheard, an outage is dated by the other

Found by a model testing late spools: `began` 60 for 20, and the wrong trigger, in a complete answer.

**Cause.** A beginning counted as seen if the losing branch avoided the unheard switch, which may have been losing the same packets already.

**Fix.** If any switch on the paths was in a gap just before, `began` is null, and the trigger is that of an undated loss: the sole cause, or missing.

**Test.** `UnheardSwitchesTest.aLossMayHaveBegunSoonerOnAnotherPath`. **Cost.** The same holds when the unheard switch was innocent.

**A mistake in the first fix.** Asked right after the spool had come, `began` was sometimes still null. By reading, the index still told of the gap. A span with a gap is now read from the store, and a read confirms each gap.
