# Recording's cores, by cause

**Problem.** At full load five recorders took 16 cores before the first question, and 11 at a twentieth of the changes. The aim was 11, and half the garbage. **Both are missed:** about 0.2 cores and a tenth of the garbage are gone.
No cause is large, and a quarter of the 16 was not recording.

## Cores

From the profiles of [the runs](../runs/where-the-time-goes.md), by thread. The first two columns are seconds 10 to 20 and 21 to 30 of one run, at 0664e5b6.

| Cause | 20,000 changes a second | Full load | Five machines, steady (7ff144fe) | Half load, steady (c910bd94) |
|---|--:|--:|--:|--:|
| Compilers | 2.5 | 2.0 | 1.4 | 1.6 |
| Practice questions, real ones, and `status` | 1.9 | 1.9 | 3.8 | 2.9 |
| The replication threads | 2.1 | 3.3 | 2.8 | 2.8 |
| The feed, with its gRPC | 1.3 | 2.1 | 2.1 | 1.9 |
| Sealing, indexing and checkpoints | 0.5 | 1.8 | 2.6 | 1.4 |
| Taking in and passing on packets and counts | 1.3 | 1.3 | 1.5 | 1.0 |
| Taking in changes | 0.7 | 1.0 | 0.8 | 0.9 |
| Writing and syncing | 0.9 | 0.9 | 0.9 | 0.8 |
| The collector | 0.2 | 0.7 | 0.6 | 0.5 |
| Copies and upkeep | 0.2 | 0.2 | 0.6 | 0.3 |
| All | 11.5 | 15.2 | 17.1 | 13.9 |

On five machines, the replication threads' 2.8 were sockets and TLS 0.86, appending 0.8, waiting for streams to be loaded 0.38, confirming 0.14 and ticks 0.12. The largest single frame of all was 0.28, taking rows apart.

**What does not follow the load follows the beat.** A round costs the same however little it holds, and an idle machine runs 1,500 a second. On a full one the [beat](one-beat.md) slows, and that cost shrinks by itself:
in the storms at half load the replication threads took 1.6 to 1.8 cores, and the syncs 0.4 to 0.5. So a saving on an idle machine frees little in a storm.

## Garbage

On five machines, in MB a second.

| Cause | |
|---|--:|
| Questions and their reads | 790 |
| Messages taken off the sockets | 540 |
| Sealing and indexing | 570 |
| Columns decoded to check blocks | 230 |
| Proposals packed | 230 |
| The feed | 250 |
| Entries copied to be checked | 200 |
| Hashes, journal records and tails | 240 |
| The rest | 550 |

What survives a young collection was not broken down. Nodes were stopped for 1.6% of the time there, and for 3 to 6% in storms.

## Changes

On the tape, at 250,000 records and 10 million packets a second, one run each. The host was a fifth quicker in the second, by the code that had not changed, and the first column is scaled by that.

| Change, alone | Before | After |
|---|---|---|
| FarmHash without Guava's two arrays for each record | 114 ms a second, 58 MB | 58, none |
| A record's relation is recognised by its name's bytes | 75 ms, 20 MB | 25, 1 |
| Records are checked in one buffer | 190 ms, 180 MB | 160, 142 |
| A journal looks its block size up once, and not for each file | 8 ms; 27 to 45 at real size | None |
| While rounds are slow, syncs are an eighth of their delay apart, up to 10 ms | Not measured alone. A sync takes about 0.33 ms of CPU, and five machines made 1,500 a second | |

### Background work waits for a burst of questions

In the storm at the pause on five machines, questions got 6.7 cores, and merging the index, sealing counts, archiving and the scrub about 1. Those now wait while four or more questions are under way on a node, for up to 6 s and a fifth of the time.
**The gain is that estimate;** it was not measured alone. Sealing changes is the larger part, at 1.3 cores, and is not put off: 4 s of it would take the tails from 270 MB to about 460 of their 512, and the collector would copy the difference during the storm.

### Packets are cached for an absent neighbour

At half load, a return read 5 GB from the disk to copy 1.3, and took 66 s in place of 25 on a machine whose disk was slower. A stream's blocks lie all over the files, so each peer reads nearly all that it wrote meanwhile, a block at a time.

| Option | Verdict |
|---|---|
| Read past the page cache | Tried outside the product, with blocks of 9 KB in files of 8 MB. For a quarter of the blocks it was the same; for 55% it read a fifth less, in 2.1 to 2.9 s against 1.4 |
| Copy from two peers, and not four | Not built. It halves the bytes, and the disks that work at once |
| Write through the page cache from 6 s after a neighbour goes down, until it has caught up, for two minutes at most | Chosen. It costs [up to 0.7 cores](storing-in-place.md#packets-go-past-the-page-cache) meanwhile, where reading took 0.4 to 0.5 |

**Its gain was not measured alone.** With it and much else, [catching up at half load](../runs/oncall-cb6940d.md) took 15, 24 and 17 s, against 49, 19 and 21. No run with it has met a slow disk.

## Wrong guesses, and what was left

- A buffer for each thread's journal records saved 55 MB a second and cost 24 ms. It was taken out.
- Reusing the arrays of peers' messages would save 360 MB a second, and under 0.1 cores (estimate). Early batches and decoded offers point into them, so a mistake would corrupt records in silence. It was not built.
- Resent batches are still decoded to be compared. That took 14% of a full replication thread in [C5401](../bugs/C5401-a-lagging-node-was-left-out-beside-a-returning-one.md).
- Indexing only the replica that is read would move that work into the first questions after a death.
- Running a coordinator's held-back part ahead of its queue would shorten rounds while a node is dead. Its votes would then pass each other, which `Credit` takes for a loss.
