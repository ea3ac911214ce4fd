# W165: a removed permit was lost in the default deny's spell

**Found by** a model, with random histories of filters and a brute-force truth.

**How it showed.** Two permits went, one before the window. Its `impact` was complete and empty.

**Cause.** Its port was one spell with those that had never worked, and only lifting the deny ends all that.

**Fix.** The headers that fell to a deny as a permit went are searched again by themselves (`LostPermits`). With counts, the drops must have risen then. Without, a port that had been shut before is left out, since it may have been a typo's.

**Tests.** `MixedFiltersTest.aRemovalKeepsItsImpactAfterAnother`, seen to fail without the fix.

**Cost.** One more search for such a spell, and a walk back to its beginning. The earlier counts are now read once for a question, and kept until it ends.
