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

## What a restored cluster accepts

As of f3c83a8.

| Writer | What to do |
|---|---|
| An agent | Restart it with a credential of the new cluster. It begins a new incarnation, after a recorded gap. If its [spool](../../docs/agent.md) holds records for the old cluster, it refuses to start and says how to send them |
| JSON Lines | Begin an incarnation with a record and a number that it has never used. Or send the feed again, in any number of requests, starting no later than the backup's last record. Each of a device's progress lines, up to its first since the restore, must then follow its latest record, or its first line if it has none, in the same request. `record` sees to that. The same holds for a new incarnation while all its records are dated before the restore, but not for its lines from before the backup |

Lines that could pass over what the backup lacks are refused, whatever their date. So an incarnation that the backup lacks may open with a progress line only if that is from before the restore,
and its request has a record or first line of that device before it, or the incarnation's first record after it.
Without those, the progress lines with which a device begins are acknowledged but **left out**, so that the feed goes on and lost records can still be sent. The device is then unknown until its first record.
The first of them is refused if it heads its request, or is from after the restore. Once one has been left out, so are the others, in any request.
For all these lines, the restore is dated by the new cluster's first start. A device that the backup lacks has a gap, unless it begins with incarnation 1. It lasts until the device returns and has restated, as after any [restart](../../docs/diagnosis.md): an agent's from the backup, and a JSON writer's over all time.
A device that is really new gets such a gap too, which makes lists of all devices incomplete for that time, and answers that look back into it.
For an agent's it ends sooner if the fabric's description shows the device to be new: the inventory, in any field, or a neighbour's `link` must name it before its first week is over, after having been back for a week without it.
The gap then ends with that week. A node finds this out in the seconds after its start, or after the naming.
A device that is retired in the backup may have come back since. So it has a gap from the backup too, if it returns with any incarnation but the next.
Later backups keep these gaps. An export keeps them as a first progress line, for the incarnation before the device's first, so in the copy the gap lasts until the device began.

| If | Then |
|---|---|
| A backup is interrupted | It has no `backup.json`, and `restore` refuses it. Delete the folder |
| A file is damaged | `restore` names it and stops |
| A restore is interrupted | The node refuses to start until `restore` has been run again |
| Hosts were restored from different backups, or so few that a shard is on none | The restored nodes stop at their first start, and say so. The others wait for them, and serve nothing |
| The cluster is running, has data, or is the backup's source | `restore` refuses, and changes nothing |
| The cluster is stopped, and only other hosts have its data | The restored node stops at its start. Empty its folder, and the others refill it |
| Changes do not fit the disk or their budget | `restore` fails |
| Packets or counts do not fit | The oldest count as expired. `restore` says so, and exits 3 |

A backup of a restored cluster also lists its `restores`, each with its times and the devices that its backup had. Its `format` then begins with 2, and earlier releases refuse it, naming the format.
The first page of each state stream has their times too, so they survive a command that knows nothing of them.

- An export or backup from a restored cluster whose nodes run an earlier release can lack the gaps of that restore.
- In a backup that 0.1.0 took, where counts or packets had begun to expire, the oldest block that is left counts as expired too, and for counts the 16 s after it.

The kept demo's 968 devices and 180,000 changes make about 2.2 MiB. Taking it took 9 s, with a node killed midway, and restoring it into five nodes 8 s, on an overloaded 32-core Xeon VM, before release 0.1.0.
