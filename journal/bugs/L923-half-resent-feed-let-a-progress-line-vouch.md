# L923: while a feed was being sent again, a live progress line vouched for its rest

**Found by** a model testing restores. The feed came in two requests, and the device's writer sent a progress line between them. That was taken, the deny in the second request was refused for good, and `why` gave a complete `no_fault`.

**Cause.** Since [L39](L39-feed-sent-again-after-a-restore.md), repeating the backup's last record let every later progress line pass. That shows that a resend has reached the backup's end, and not the feed's.

**The fix.** The line that takes a stream's mark past the restore must come behind one of its records in the same request, or behind its first line if it has none. It then names the record that it follows.
`record` already repeated a device's last record on a refusal, and now does so with the first line too.

**Not taken.** Putting such lines off for some seconds after a resend would only narrow it. Nothing in a bare line tells the resender's from the live writer's.

**Tests.** `ResentFeedTest`, and the command's `FeedTest`. Two cases of `BackupTest` expected the bare line to pass, and now send it behind the record.

**Cost.** A writer that uses HTTP, and goes on with an incarnation from before a restore, must repeat one record once.

**What remained** was [L937](L937-kept-progress-line-in-a-resend.md).
