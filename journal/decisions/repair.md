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

## Each kind of damage

As of f3c83a8.

| Event | What the store does |
|---|---|
| Crash or power cut | Loads the last checkpoint and replays the journal. Everything that a completed sync covered comes back |
| Torn last write | Drops it, with a warning. It was never acknowledged |
| Damaged, unreadable, missing or shortened journal file | Its streams come back shorter, and the node catches up as with an [old disk](../../docs/replication.md#after-a-start) |
| Damaged block | Shows in `status` and the metrics, and is mended from a peer's entries that match the stream's hash. Until then other replicas serve it |
| Damaged index or catalog | Once all other nodes are up, caught up and undamaged, the store moves to `damaged/` and the node is refilled. It needs room for both |
| Damage that keeps the store from opening or writing, such as a missing file of RocksDB or the oldest journal file | The same, at once. It stays silent until a peer has a store to refill it from, so no empty cluster begins beside `damaged/`. To begin empty, move that out of every data folder. A node that is damaged again during its refill stops, with status 2 |
| An error that shows no wrong or lost bytes: open files, a permission, a read-only disk | Nothing is mended, moved or deleted, and other replicas serve. If it cannot open or seal, the node stops with status 1 and says what to change (for open files, after 30 s) |
| Damaged `restored.json` | As for a store that cannot open |
| Damaged `started.json` or `resent.json` | The node logs it, and asks its peers. A feed may have to repeat a record |
| Damaged or missing `sweeps.json` | The node takes on its peers' stubs, and writes it again |
| Damaged or missing `OWNER` | Is written again, unless the folder is another node's |
| No `FORMAT`; an old or damaged `map.json`; another node's `OWNER` | Stops with status 2, and changes nothing |
| Malformed journal record or manifest, under a right checksum | Does not start and sets nothing aside, since its peers may have the same |
| Failed sync | Acknowledges nothing more, and stops. The next start writes the last write again before trusting it |
| Failed write, full disk | Refuses until there is space, also at a start. If RocksDB ran out, the node then restarts itself |

A one-node cluster has no peer to refill it, so it also syncs `SYNCED` before it acknowledges. If it lacks a file or its journal is damaged, it stops with status 2 and changes nothing.
Put the file back (`state/CURRENT` holds the name of the newest `state/MANIFEST-*`, and a newline), or [restore a backup](../../docs/backup.md#restoring). To go on without that part of the
journal, create the file `ACCEPT_LOSS` in the data folder. Reads of a lost block say `unreachable`.

The *scrub* reads everything back at up to 16 MiB/s and, unless damage is suspected, 2% of a core. It rests ten times as long, from a minute to a day. `damaged/` is deleted once every node has caught up,
unless two nodes have one, which is left to an operator.
