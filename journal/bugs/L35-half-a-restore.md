# A cluster started on half a restore, or on two backups

**Found by** a model testing the operator's tools.

**How it showed.** After a failed restore and a new host folder, `status` was complete with 10 of 20 devices. Hosts that were filled from different
backups gave a history that matched neither.

**Cause.** The mark of an unfinished restore lay outside `data_dir`, and nothing said which backup a node had.

**Fix.** The mark is in the data folder. A node that was restored by itself takes no writes and gives no answers until `OriginCheck` has heard from
all the others. It stops, with status 2, if one has another backup, or if some shard is on no restored node. One host that was left out is refilled
like an empty disk.

**Tests.** `BackupTest`: `hostsThatWereRestoredFromDifferentBackupsDoNotServe`, `norDoThoseThatBetweenThemLackAShard` and `aDamagedFileIsNamed...`.

**Cost.** One call to each peer at a start. The first start of a restored cluster needs all its nodes, as that of a new one does.
