# K32: answers just after a load called devices lagging

**Found by** a model comparing old and new answers. It is W440 of work that was never released (0250e296), whose figures these are.
On three nodes, `record` of past history and then at once `why` called a device lagging in 5 of 60 answers. None was complete and wrong.

**Cause.** The feed was suspected, but a small fabric does not use its marks. A node trusts a replica's mark for 50 ms, and a check with the peers for 200. That suits a live device, whose mark moves with the clock. A load moves it by minutes.

**What failed.** Refusing only the checks from before the question left up to 28 of 60. A read of an earlier span is settled by any mark past that span, and an answer keeps the least mark that it has met.

**The fix.** In a question about the past, a state mark that is short of the question's end is checked with the peers, once. Then none of 360 failed.
Here the rule is `StatedEnd.Past`, and it also serves `trace`, `evidence` and `explain`. The index's share went with [W622](W622-stale-index-served-the-replay.md).

**Test.** `StatedEndTest.aPastThatHasJustBeenLoadedIsNotLagging`.

**Cost.** A device that is behind the window's end, or absent, costs each such question a round. Questions used to share one for 200 ms.
