# L60: a backup could omit an incarnation, and not say that it had expired

**Found by** a model reading the backup's code.

**How it showed.** Two replicas had swept a device and freed an incarnation, and the third had not. After a restore that incarnation was absent with no floor, so its time read as a gap and its ids were free.

**Cause.** The list of streams came from a swept replica, and the pages from the unswept one, which has no stubs.

**Fix.** Each page of changes says how many incarnations are absent on its node. If the list lacks more, the device is copied again, by that node's list. One node now serves all of a device's changes, where it was one stream's.

The list could have carried its floor, but the `backup` of 0.1.0 refuses a field that it does not know. Asking every holder for its list misses one that is silent just then.

**Test.** `BackupDuringSweepsTest.anIncarnationThatOnlySomeReplicasHaveFreedIsEitherSavedOrExpired`, seen to fail.

**Cost.** One more number in a page. Such a device is saved as of a later moment than the others. The count does not help if the device also skips incarnation numbers during the backup.
