# L6407: a backup lacked counts and packets that the cluster held

**Found by** a model testing the backups.

**How it showed.** One node had a shorter `counts.age`. `backup` exited 0, and in the restored cluster 5 of 12 pairs lacked counts that the source showed.

**Cause.** The list of a device's streams came from one replica, which had freed some. And a holder that failed to give a page was passed over in silence.

**Fix.** Where one replica shows that something has been freed or has expired, `Holders` asks all. One that fails is asked again for a minute, and is then named.

**What failed.** The first fix asked everyone always, insisted on any node that was up, and passed over any other at once. That was wrong in three ways: [L7100](L7100-backup-passes-over-a-restarting-node.md), [C7101](C7101-backup-fails-during-a-handover.md) and [C7102](C7102-backup-fails-without-one-node.md).

**Tests.** `BackupTest.itTakesTheStreamsThatOnlyOneReplicaHasKept` and `HoldersTest`.

**Cost.** Four more requests for each device that has freed streams.
