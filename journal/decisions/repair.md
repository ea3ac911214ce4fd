# Repairing a damaged store

## The problem

A rotted block made reads fail on that node for good, and the way out was an operator emptying the folder. The node
also took its own failed read as final, and did not ask another replica.

## Options

These were compared by reasoning, not by measurement.

1. **Discard the stream and copy it again.** If each replica has lost a different block of it, the discarded one may hold
   the only good copy of another's. The protocol would also have to learn that a running node has forgotten one stream.
2. **Mend the block in place.** The catalog has the hash at both its ends, so a peer's entries can be checked, and
   nothing is given up. It does not help where RocksDB's own files are damaged, since the next compaction fails.
3. **Start again with an empty store.** The protocol already treats an empty disk safely, but it copies everything.

Blocks, which are most of the bytes and which compaction never reads, are mended. Anything else takes the third way,
and the old store is moved aside and kept until the refill is over. `RepairTest` rots a state, a counts and a packet
block on all three nodes at once, and each ends up whole.

## A full disk

The guess was that RocksDB resumes by itself once there is room. On a small tmpfs, a flush that ran out of space left it
refusing every write, still 18 s after the space was back, while the node looked well. So the node now opens its store
again in that case. The fake disk of the tests does not reach RocksDB, so this was checked by hand only.
