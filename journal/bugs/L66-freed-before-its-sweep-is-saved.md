# L66: an incarnation was freed before its sweep was on disk

**Found by** a model reading the fix to [L63](L63-gap-cited-after-the-mark.md), which had widened the moment from milliseconds to as much as ten minutes.

**How it showed.** A node was killed just after a sweep. It came back without the freed incarnation and without a floor, so `export` left out acknowledged records and exited 0, and their time read as a gap.

**Cause.** Freeing a stream is journaled. Stubs and floors are saved only at the next checkpoint.

**Fix.** `SpentStreams.find` makes a checkpoint before it names any stream.

**Test.** `RecoveryTest.anIncarnationThatIsFreedJustBeforeACrashStillReadsAsExpired`. The case was run on a real node with and without the fix.

**Cost.** One more checkpoint whenever streams are freed.
