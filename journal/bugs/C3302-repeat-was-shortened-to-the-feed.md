# C3302: a repeat on another node was shortened to that node's feed

**Found by** a model checking the promises on real processes, before release. With one link between recorders broken, 13 of 1,766 repeats of an answer's stated window were complete for a window that was 0.2 to 2.5 s shorter. None was without a fault.

**Cause.** [Answering as of the feed](../decisions/answering-as-of-the-feed.md) took the feed's marks for any stated end of the last 3 s. The first node may have heard a home that the second does not, or have read replicas, which are ahead of every frame.
The checked path also took a live device's tables from memory, though they were short of the checked mark.

**Fix.** Only an end that was "now" when the question was asked stops at the feed's marks. That allows for the time for which the client held it, and for up to 300 ms on the way, by the caller's clock. Otherwise a busy node would check most such ends, and get busier.

**Cost.** With a feed 1.8 s behind the store, such ends took the 218 questions of `FedAnswersTest` from 3.7 rounds to 4.6, and added 20 checks. That test had accepted their shortened windows. It now demands the raw records' answer for them, and leaves them out of the late node's counts.

**What remains.** A repeat that is asked within 100 ms of its window's end counts as "now", or within 400 ms if the caller's clock is slow. With a broken link, that can still be shortened. That was [W3702](W3702-repeat-was-taken-for-now.md).

**Test.** `FollowedHistoryTest.anEndThatAnotherNodeMayHaveGivenIsNotShortenedToTheFeedsMarks`.
