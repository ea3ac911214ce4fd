# C1110: a sweep was skipped when as many other records had grown old

**Found by** a model looking for the cause of `LoneNodeTest`'s one failure, which had been put down to chance (K44).

**How it showed.** The log was lost, but the refused work had added a message to one wait, which named the test. In 160 runs of it on loaded cores, one left 42 of 80 incarnations for good.
A first sweep had met exactly half of the records, while the request was still being saved. Splitting the request there showed it in 3 of 13 runs, and at no other place in 67.

**Cause.** A sweep spares itself the mark if nothing has changed, and it judged that by the *number* of old records. That number also falls, when an incarnation is freed or a shard moves.
So 38 went, 38 others came, and those outstayed their age until yet another record grew old. On a quiet cluster that is never. Nothing was lost.

**The fix.** The sweep compares a fingerprint of the old records' ids.

**Test.** `SkippedMarksTest`, whose first case failed before. Its second shows that an unchanged store is still not marked.

**Cost.** Each round writes out the bitmaps of the old records once more. That was not measured.
