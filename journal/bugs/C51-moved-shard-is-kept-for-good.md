# C51: a node kept moved shards for good

**Found by** a model testing the operator's tools.

**How it showed.** A node was drained while it was down, and retention freed an ended incarnation on the others. It returned, kept all its devices, and logged that the others lacked records. It also happened with no fault, as nodes were added under short ages.

**Cause.** A device goes only once its new holders have shown every stream of it, and a freed stream cannot be shown. Sweeps go only to a shard's holders, so the old copy was never freed either.

**Fix.** A survey of shards now gives each stream's floor. A stream counts as freed if the peer has caught up on the shard, holds an earlier and a later one of its kind, and has a floor past its end. A peer that merely lacks it, as under a wrong map, shows none of that.

**Test.** `WrongMapTest.anIncarnationThatTheNewHoldersLack*`, which failed before.

**Cost.** One field in `Head`. Nodes of 0.1.0 do not send it, and free nothing.
