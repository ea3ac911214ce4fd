# L1238: after a second restore, a kept progress line vouched for a lost record

**Found by** a model testing restores in a chain.

**How it showed.** As [L937](L937-kept-progress-line-in-a-resend.md), if the restored cluster was backed up and restored before the feed was sent again.

**Cause.** `RestoreGuard` took a line from before the last backup for loaded history, though it lay after the first.

**Fix.** Both places that ask go by the oldest backup.

**Test.** `ResentFeedTest.aLineKeptSinceAnEarlierRestoreIsNoLoadedHistory`, which failed before.

**Cost.** History that is dated between the two backups, and loaded over HTTP, needs a record in each request with a progress line.
