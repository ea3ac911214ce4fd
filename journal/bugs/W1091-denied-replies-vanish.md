# W1091: a deny of all TCP on the way back vanished if the reverse pair counted nothing

**Found by** a model testing the fix of [W748](W748-way-back-unused-protocol.md), which caused it.

**Cause.** A pair that sent nothing has no use for a service that was always shut. That holds for its own packets, and says nothing of the replies that it owes.

**Fix.** On the way back, only counted traffic shows headers to be unused.

**Test.** `UnknownCountsTest.aPairThatCountedNoReplyDoesNotShowThatNoneIsDenied`.

**Cost.** With no replies counted, a deny of any whole protocol is given as `way_back`, as in 1c5b57d.
