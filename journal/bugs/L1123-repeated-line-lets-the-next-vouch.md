# L1123: a repeated progress line let the next one pass over a lost record

**Found by** a model testing the fix of [L937](L937-kept-progress-line-in-a-resend.md), which had left it.

**How it showed.** A live writer sent an old progress line and a kept one together, during a resend. The deny between them was refused, and `why` gave a complete `no_fault`.

**Cause.** A line that passed because it raised no mark also spared the rest of its request the check.

**Fix.** Only a record does that, or the first line of a stream that has none.

**Test.** `ResentFeedTest.norOfAStreamThatBeganAfterTheBackup`.

**Cost.** One more round between the nodes for a stream's first line.
