# Backups

A backup has to come from a running cluster, hold state, counts and packets, and go into a cluster of another size with the same answers.
`export` could not do it: it has state alone, and leaves out what has been swept, so `record` then refuses the holes.

## Options

These were weighed by reading the code. Only the last was built.

| Option | Why not |
|---|---|
| Copy each node's data folder, from RocksDB checkpoints | Three copies of everything, tied to one map. The journal, the packet files and two databases would need one common cut |
| Read the streams, and send them through ingest | The easiest to use, and the first plan. But ingest refuses stubs, and a stream that begins above entry 1 because its start has expired. Any cluster older than six hours has such streams. Lifting both rules for one credential would weaken the code that is hardest to get right |
| Read the streams, and write them into new stores before their first start | Chosen. A store already takes stubs and skips, because a replica that catches up needs both. Neither the protocol nor the store changed |

The price is that a restore runs on each host, and only into a cluster that has never started.

## No snapshot is needed

A confirmed prefix never changes. So the backup notes where every stream ends, and copies up to there from any replica. The ends are not
one instant: an effect may be in the backup without its cause. That is the same as a record in flight, which answers already report.
Within a device, the state's end is read last, so it has the record of every gap that a traffic mark has passed.

Where entries had expired, a stream's chained hash is unknown. Replicas need only agree, so every restored node uses 0 there. This is why
a restore refuses the backup's own cluster, and any that is running: a restored replica beside an old one would look like a split.

## Wrong guesses

- I first told users to ask up to the moment when the backup began. A mark trails its device by 0.2 s for state and up to 2.5 s for packets, so
  that would give incomplete answers. `restore` now prints a time 3 s earlier.
- The first comparison of answers failed on `packets`. The live cluster had ended that window 0.7 s early, as it may, and the restored one
  had the rest. The check now waits until the live answer covers the whole window.
- I expected a store over its packet budget to drop the oldest at once, so that a restore could see the loss and report it. Packets go a
  whole file at a time, and 80 blocks that were written in one burst all stayed. The restore now also compares usage with the budget.
