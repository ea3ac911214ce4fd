# L6407: a backup lacked counts and packets that the cluster held

**Found by** a model testing the backups.

**How it showed.** One node had a shorter `counts.age`. `backup` exited 0, and in the restored cluster 5 of 12 pairs lacked counts that the source showed.

**Cause.** The list of a device's streams came from one replica, which had freed some. And a holder that failed to give a page was passed over in silence.

**Fix.** `Holders` asks every replica, for the list and for any page that begins late. One that fails is asked again for a minute, and is passed over only if the cluster says that it is down or catching up. [L7100](L7100-backup-passes-over-a-restarting-node.md) and [C7101](C7101-backup-fails-during-a-handover.md) mended that rule.

**Tests.** `BackupTest.itTakesTheStreamsThatOnlyOneReplicaHasKept` and `HoldersTest`.

**Cost.** Three more requests for each device.
