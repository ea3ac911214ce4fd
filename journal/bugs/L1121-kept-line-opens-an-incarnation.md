# L1121: a kept progress line opened an incarnation in the middle of a resend

**Found by** a model testing the fix of [L937](L937-kept-progress-line-in-a-resend.md), which had left it.

**How it showed.** The incarnation began at that line's time, so all its records were refused for good.

**Cause.** Any line for a stream that was not there yet passed for its first.

**Not fixed.** Such a line should need a neighbour in its request too: an earlier one of its device, its own first record, or the backup's end of some feed.
That was written, and taken out again: `record` must first learn to repeat the incarnation before, or a feed that is cut just there would be refused. `BackupTest` also demands that the line pass alone.

**Test.** `ResentFeedTest.norOneThatComesBeforeItsIncarnationsFirstRecord`, expected to fail.
