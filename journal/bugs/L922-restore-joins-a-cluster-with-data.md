# L922: a restore on one emptied host mixed another cluster's records into its own

**Found by** a model testing exports, restores and upgrades.

**How it showed.** The cluster was stopped, and one host was restored from a stranger's backup. All three then served, with other content under acknowledged ids.

**Cause.** A peer without an origin was taken for a host that the restore had left out.

**Fix.** Such a peer now says whether it has records. If it has, the restored node stops before it has been heard, and says to empty its folder.

**Tests.** `BackupTest.norDoesOneThatWasRestoredIntoAClusterWithData`.

**Cost.** None. Peers of an earlier release do not say.
