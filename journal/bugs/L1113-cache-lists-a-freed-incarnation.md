# L1113: a line was acknowledged for an incarnation that had just been freed

**Found by** CI, once: `LoneNodeTest.anIncarnationThatWasFreedTooLongAgoToBeListedTakesNoOtherContent` got no refusal.

**Cause,** by reading. `FreedIncarnations` took a device's incarnations from the cache of selects, which trusts what it heard in the last 50 ms.
The sweep's own reads fill that cache just before it frees them. So the line went to the streams as a new one's.

**The fix.** That look-up always asks a replica.

**Test.** Only that one, which meets the window by chance. The failure was not made at will.

**Cost.** A read of a replica, in place of the cache, for each request that opens an incarnation.

**What is left.** An incarnation can still be freed between the look-up and the write. That is not shown.
