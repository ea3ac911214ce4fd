# L1121: a kept progress line opened an incarnation in the middle of a resend

**Found by** a model testing the fix of [L937](L937-kept-progress-line-in-a-resend.md), which had left it.

**How it showed.** The incarnation began at that line's time, so all its records were refused for good.

**Cause.** Any line for a stream that was not there yet passed for its first.

**Fix.** Such a line needs a neighbour in its request too: an earlier one of its device, its own first record, or the backup's end of some feed. `record` repeats the last record of the incarnation before on a refusal.
The node's half alone was taken out once, since `record` would have failed on a feed that it cut just there.
A first draft remembered each device's last line too, which doubled the memory. It is now looked up at the refusal.

**Test.** `ResentFeedTest.norOneThatComesBeforeItsIncarnationsFirstRecord` and `FeedTest.oneThatOpensAnIncarnationFollowsTheIncarnationBefore`.
`BackupTest` demanded that it pass alone, and now demands that it is refused alone and taken behind the record.

**Cost.** As for L937.
