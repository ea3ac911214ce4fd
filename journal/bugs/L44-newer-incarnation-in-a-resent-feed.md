# L44: a resent feed was refused at an incarnation that is newer than the backup

**Found by** a model testing the fixes to restore.

**How it showed.** A monitor had restarted after the backup, and its first line was a progress line. `record` of the whole feed exited 2 there.

**Cause.** The proof of [L39](L39-feed-sent-again-after-a-restore.md) is the backup's end of that stream, and this one has none.

**Fix.** Such a line passes if it is from before the restore, and its device's last incarnation in the backup has been sent again, or any stream in the same request. Otherwise nothing tells it from a writer that carries on past lost records, and the refusal says which lines to leave out.

**Tests.** `BackupTest.aFeedThatIsSentAgainGoesOnInLaterRequestsAndOnOtherNodes`. These lines of it were not run without the fix.

**Cost.** None known.
