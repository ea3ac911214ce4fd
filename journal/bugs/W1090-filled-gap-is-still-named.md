# W1090: just after a late spool, `why` still went by the gap that it had filled

**Found by** a model that followed up [W901](W901-outage-dated-by-the-spine-that-was-heard.md). Until the feed's next tick, an answer was incomplete or had no `began`, where the store's was whole.

**Cause.** A read that does not reach into a gap is answered with the last word heard of its device, and a question keeps every hole that it meets.

**Fix.** An answer that names a gap, or lacks a beginning, has the ended incarnations read once more. If they have grown it is worked out again, and the cache prefers the word that has more of them.

**What failed.** The fix of W901 confirmed gaps in one reader, and let that read overrule tables from before the spool. It also put a second gate beside `IndexReads`. Both are gone.
Trusting no word with a gap would send every switch to the store after its controller's restart.

**Test.** `CopyOrStoreTest.norJustAfterALateSpool`. Before the fix, two of six seeds had such an answer within 45 steps.

**Cost.** One more round for such an answer, if it read a device that has restarted. The other commands may still name the gap until the word is renewed, in 1.5 s at most.
