# L1113: two threads each freed the stream that the other had spared for the floor

**Found by** CI, once: `LoneNodeTest.anIncarnationThatWasFreedTooLongAgoToBeListedTakesNoOtherContent` got no refusal. A copy of it on crowded cores failed so in 1 of 322 runs.

**Cause.** Of a device's spent incarnations, the one with the highest floor stays, to say that the others have expired. Ageing and the end of a sweep both chose what to free, on different threads, and the freeing came later.
The failed run alone had spared incarnation 680, from the middle of a sweep, and freed 780, which the sweep spares. By reading, the sweep then freed 680. The floor and the list of freed ids went with them, so a freed id was taken again.

**The fix.** One choice is carried out before the next is made.

**Test.** `FreeingTest`, which failed before. It shows the order, and not the lost floor.

**A wrong guess.** The cache of selects was blamed first. A model reviewing that showed that this test never hits it. `FreedIncarnations` still goes past the cache, which a device whose first incarnation is 1 could hit.

**Cost.** Ageing waits for the streams' loop whenever it frees any.

**What was left.** An incarnation could be freed between a write's look-up and the write. [L1200](L1200-freed-ids-take-other-content-through-a-late-node.md) ends that.
