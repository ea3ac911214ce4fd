# L11: nodes on each other's data folders deleted everything

**Found by** a model reviewing release 0.1.0.

**How it showed.** Six nodes were started once on swapped folders. 0 of 60 devices were left, and `status` was complete.

**Cause.** A folder named neither its node nor its cluster, and a node deleted at its start every shard that its map did not give it.

**Fix.** The file `OWNER` names both, and is checked before the store is opened. A folder without it, from 0.1.0 or a restore, is refused if its disk remembers this node as a peer, or if under the first map it holds foreign shards. Apart from that, `Leftovers` deletes a device only when each of the nodes that the map names has shown at least what is confirmed here. The unconfirmed tail still goes at once, since a later copy must not start from it.

**Tests.** `NodeFilesTest`, `WrongMapTest.aMapAloneDeletesNothing` and `aShardThatHasLeftLosesItsUnconfirmedTail`.

**Cost.** A shard that has moved keeps its space while one of its three nodes is down. A folder of 0.1.0 from another cluster, under the same node name, cannot be told apart at its first start.

The one run of the original script after the fix did not set up: on an overloaded machine, one of its six nodes was not ready within 90 s.
