# L47: after two lost disks, a progress line vouched for the lost records

**Found by** a model reviewing release 0.1.0, by reading.

**How it showed.** Two nodes acknowledge a JSON writer's record while the third is down, and both lose their disks. The writer's next progress line is acknowledged, and the device then reads as complete without that record. The writer's next record is refused as a hole. Agents are safe, since their marks name the last seq.

**Cause.** A progress line names no seq, and follows whatever the cluster holds.

**Fix.** The nodes find out that a shard lost two disks (`Losses`), and the voters then refuse such a line.

- **Finding out.** A node that knows its own disk to be lost surveys both peers before it votes. Their answers now say which generation they remember of each node, and their own if nobody has vouched for it. A peer that answers with less than it was remembered to have *before it was asked* has lost its disk too. If the memory arrives after the answer, the peer is asked again, since it may only have written on. So one lost disk never counts as two, even when all nodes restart.
- **Keeping it.** The shard and the time go into the disk's note, and into every answer to a survey of that shard. So refills and moves take it along.
- **Refusing.** A stream is whole again once its mark has passed the time of the loss. At first the voters also believed a writer that sent the stream's last record again: see below.
- **A trial first.** Refusing at the vote is not enough. The survivor may not know yet, and would write the mark and then pass it on like any sole copy. So a mark whose place is a guess is first only judged (`trial_mark`). Older nodes take that for an empty batch.
- **From the start.** Founders raise their generation before they report that they have caught up. They used to wait for the first write, and a survivor that left before it remembered nothing.

| Other way | Why not |
|---|---|
| Every progress line names its seq | Refuses every writer that follows the docs of 0.1.0 |
| Take a peer that is not vouched for as having lost its disk | One emptied node and a restart of the others would shut writers out |
| Ask for a certain end before every such line | Brings back [C11](C11-progress-refused-after-restart.md) |

**A wrong step.** At first any batch that ended the stream counted as the writer's. The second round of a replica's own proposal looks just the same, and `GuessedEndTest` caught it.

**Tests.** `LostDisksTest`, which failed before, and `GuessedEndTest`, which uses the new field and so could not run before.

**Cost.** One more round between the nodes, without a write, for a request with a progress line that follows no record; not measured. After such a loss, JSON writers on those shards must send their last record again, even if none of theirs was lost, and their incarnations must begin with a record from then on. New fields in `Batch`, `Survey`, `Heads` and the disk's note.

**What no rule can see.** If no node remembers a later state of either disk, as when every disk is emptied, the nodes cannot tell that anything was lost: see [L23](L23-emptied-founders.md) and [L30](L30-old-disk-votes.md).

## An older record, sent again

A model testing this fix sent the last surviving record again, by itself. The voters took it for the writer's last, and the next progress line passed. Now a record counts only with a progress line after it in its request, which is the writer's word that the stream ends there. `GuessedEndTest.anOlderRecord*` shows it, and was not run before the change; the finder's script was.
The refusal also names the way out for an incarnation without records: a `restated` record.

## An older request, sent again

One that has both a record and a progress line, sent again without those that followed it, looks just like the replay of a feed in which nothing followed.

**Fix.** The voters no longer remember any such word. A stream is whole only once it has a record or a mark that is dated after the loss, which no older request can bring.
A replay in many requests would then stop at the first that begins with a quiet device's progress line, as in [L39](L39-feed-sent-again-after-a-restore.md). So when `record` has such a line refused, it sends it again behind the highest record of its input (`Feed`).
Repeating the records in every request would have made each load pay for this.

**Tests.** `GuessedEndTest.norWithItsOldProgressLine`, which was expected to fail, `LostDisksTest` and `FeedTest`. The first two also said that a record with an old mark ends the refusals, which was the bug. They now need a mark of the present.

**Cost.** After such a loss, a writer that uses HTTP repeats its last record until its marks have passed the loss. `record` reads each line's id while it waits for the reply, and keeps up to 64 MiB of last records.
