# L42: with too few hosts restored, the others served half the backup as whole

**Found by** a model checking the promises.

**How it showed.** One host of four was restored. It stopped, as documented, but the others went on. `status` was complete with 24 of 40 devices, and ids of the backup took other content.

**Cause.** [The check of a restore](L35-half-a-restore.md) held back only nodes that had been restored. The others had seen that node up, and took the cluster for founded. Three empty nodes did not even need that for the shards that they share.

**Fix.** A restored node is silent in the protocol until its check has passed. And empty nodes found a cluster only once they have heard from all its nodes (`Founding`), so they wait, and log for whom.

Having the empty nodes run the check too would have left a race with the restored node's exit, and all that they took before it started.

**Tests.** `PartialRestoreTest`, which failed before.

**Cost.** A new cluster of four or more serves nothing until all its nodes have started. It used to take the devices whose three nodes had.
