# L48: a handover gave up its old node while only one other had a record

**Found by** the seeded simulation: seed 1650, with wild clocks and early expiry.

**How it showed.** The old and the new node of a handover were both frozen until they were `lost`, and one of the two that stay had just been cut off. The planner named an heir and dropped the old node. Acknowledged records were then on one disk that the map counts on, though none had failed.

**Cause.** The planner asked only that the disks of the two that stay were sound. But a record that one of them had acknowledged with the old node need not be on the other, and the old node drops what it has not confirmed.

**Fix.** A node also reports its disk as in doubt while it has something to copy, or has yet to compare with a neighbour that is not lost. And both must have the map of the switch. My first try left out a neighbour that was still away, and the map, and the seed still failed.

**Tests.** That seed, and `MoveTest.theOldNodeKeepsItsCopy*` with `false`. Both failed before.

**Cost.** Such a shard gets its third copy a little later.
