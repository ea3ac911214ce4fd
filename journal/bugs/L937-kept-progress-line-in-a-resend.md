# L937: a progress line from before a restore vouched for the rest of a resent feed

**Found by** a model fixing [L923](L923-half-resent-feed-let-a-progress-line-vouch.md).

**How it showed.** A live writer kept a progress line through the outage, and sent it between two requests of the resend. It was taken, and the lost record before it was then refused for good.

**Cause.** Once a resend had reached the backup's end, any bare line from before the restore passed. A bare line names no seq.

**Fix.** Such a line raises a mark only if its request shows its place: behind a record of its stream, or before the very next one (`RestoreGuard`). `record` already repeats the last record on a refusal.

**Tests.** Three in `ResentFeedTest`. `BackupTest` demanded that the very same bytes pass, and now demands that they are refused alone and taken behind the record.

**Cost.** A writer that resends over HTTP must put a record in each request with such a line.

**Not taken.** Acknowledging the line without saving it would have kept every writer going, but loses something confirmed.
A stream that the backup lacks still takes bare lines dated before the backup. That is a load of history, which has one writer, and refusing would hinder every such load for the cluster's life.
