# C7242: a whole backup was called incomplete if one life of a switch had sent no counts

**Found by** a model testing the fix of [L6407](L6407-backup-lacks-counts.md), which had caused it. No release has it.

**How it showed.** Nothing had expired, and the backup's host could not reach one node. `backup` took 67 s and exited 3.

**Cause.** Any skipped incarnation passed for a stream that had been freed.

**Fix.** A node that frees entries keeps a floor on another stream. So a silent node is waited for only if one that answers has such a floor.

**Test.** `BackupTest.noNodeIsMissedForAnIncarnationThatSentNothing`. The test of a restart beside it had freed streams without a floor, which retention never does. It now lets their entries expire first.

**Cost.** For a device that skips an incarnation, a request for each stream until a floor is found. A freed stream that never had an entry leaves no floor, and is not waited for.
