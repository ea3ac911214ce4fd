# C7101: a backup failed while a shard was being handed over

**Found by** a model testing the fix of [L6407](L6407-backup-lacks-counts.md), which had caused it. No release has it.

**How it showed.** A new node died during `node add`. `backup` exited 1 after a minute.

**Cause.** It insisted on every holder that was up. The one that hands a shard over cannot tell where a stream ends.

**Fix.** It asks the nodes that vote and answer, which are those whose copies the cluster shows.

**Test.** `BackupTest.itIsTakenWhileAShardIsHandedToANodeThatHasDied`.
