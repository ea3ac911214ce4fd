# Two emptied nodes vouched for an empty list of devices

**Found by** a model reviewing release 0.1.0.

**How it showed.** With two nodes emptied and the third down, `status` was complete with no devices, and `backup` saved nothing and exited 0. From
reading: a backup could copy counts or packets from the replica that had dropped the most, and a block of over 16 MiB failed it.

**Cause.** `ClusterHistory.devices` counted any node that answered. `Backup` took the first page that came. `Page` allowed 64 MiB, and then called a
decompressor that allowed 16.

**Fix.** `DeviceCensus` applies the rule of a refresh to the list. Each node says under which map it answers, and which shards it has caught up on. A
shard needs two such witnesses, or all its holders, under the asker's map. Devices that are held and unconfirmed are checked one by one. A backup asks
the other nodes if one cannot vouch for the list, and the other replicas whenever a page begins later than was asked.

A node's own flag "caught up" would have needed no new field. But it is false during every move and on a full disk, so the list would have been
incomplete for as long as a lost node was being replaced.

**Tests.** `DeviceCensusTest`; `BackupTest.itTakesPacketsFromTheReplicaThatKeptTheMost`; `PageTest`.

**Cost.** `DeviceNames` has three new fields. With one node down and another emptied, the list is incomplete. A plain restart did that too, at first: see
[C36](C36-restart-beside-a-dead-node.md).
It no longer waits for a paused node.

The script that showed it waits for `/ready`, which two emptied nodes no longer give. It passes when it waits for `/serving`.
