# L39: after a restore, a feed that was sent again was refused

**Found by** a model testing the operator's tools, and one checking the promises.

**How it showed.** For a device with no change since the backup, `record` of its whole feed exited 2, and advised sending the feed again. It stopped at the first change after the restore, or at the first progress line that began a request.

**Cause.** The guard of [L26](L26-restore-reuses-ids.md) took only a record beyond the backup's end as proof that the writer had gone back. A quiet device has none.

**Fix.** Repeating the backup's last record is the proof, or the first line of a feed without records (`RestoreGuard`). A feed comes in many requests, to any node, so the nodes tell each other (`ResentFeeds`). Once the stream's mark has passed the backup's, the stream itself shows it, also after a restart.

Having `record` repeat each device's last record in every request would need no state, but would not help a writer that uses HTTP. The stream cannot hold the note: an entry takes an id, and a mark vouches for time.

**Tests.** `BackupTest.aFeedThatIsSentAgainGoesOnInLaterRequestsAndOnOtherNodes`.

**Cost.** A call to each node for a request that has such a proof, or that is about to be refused. `restored.json` also has the backup's marks. If every node restarts between the proof and the next mark, the feed must be sent once more.
