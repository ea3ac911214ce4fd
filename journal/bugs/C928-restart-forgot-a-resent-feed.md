# C928: a restart made a restored cluster refuse the rest of a resent feed

**Found by** a model testing restores, with a rolling restart between two requests. Nothing was lost, but the feed had to be sent once more.

**Cause.** The nodes knew of the resend only in memory, and one that had restarted asked its peers only when a line needed it.

**The fix.** Each keeps what it hears in `resent.json`. A file that is damaged or cannot be written costs only what a restart did before.

**Test.** `ResentFeedTest`. On the old code it stops earlier, at [L923](L923-half-resent-feed-let-a-progress-line-vouch.md).

**Cost.** A synced write on each node for a request that repeats the backup's end of more streams.
