# Storing in place

**Problem.** At full load ([0b5437b9](../runs/where-the-time-goes.md)) checking, sealing, indexing, the journals and the feed took 7.5 cores on five nodes, and recording made over 5 GB of garbage a second.
No part of it was large: the largest single frame was 0.26 cores.

**Method.** `experiments/storing/run` plays one node's share of a tape of the on-call load in real time, and prints each stage's CPU and garbage. `SealStages` there times sealing alone.
The machine was shared, and two runs of one build differ by up to a fifth.

## Checking blocks

| A block of 7,700 packets | µs | Garbage, KB |
|---|--:|--:|
| Before | 59 to 61 | 141 |
| Columns read where they lie (`PackedColumn`), and judged by their least value and width | 50 to 61 | 32 |
| The same, and gaps summed 1,024 packets at a time, without regard to trains, from a padded copy | 42 | 32 |

[An earlier attempt](tails-without-garbage.md#what-failed) decoded lazily too, and gained nothing. Nor did this one, until the loop over packets had no call and no end of a train in it.
25,000 of the tape's blocks, damaged under a good checksum, were given to the old check and the new. Both refused the same 11,731, and read the same from the rest.

## Tails

Tails made 550 MB of garbage a second. Packets were 310 of that, since each block got a new array for the tenth of a second until it is sealed. They now take `SpareArrays`.
The rest came from a limit: tails were sealed early and trimmed at half of their 512 MiB, and those of 3,600 switches take 270. Each then grew again, in the old generation. The limit is now two thirds.

## Packets go past the page cache

On a fresh machine of 32 cores, writing packets took 0.87 cores, and 85% of that was in `pwrite`: 300 MB a second each touch a new page, which a virtual machine pays for dearly.
Written directly, one node's took 36 to 46 ms a second, against 55 to 230 (55 when the host had the pages at hand).

[This was rejected before](shipping-blocks.md#wrong-guesses), since a peer or a question then reads a recent block from the disk: 115 µs against 15. That still holds. But a return reads 2.6 GB once, and a run writes 72.
Using the cache only while a peer is down was not built, since that is when cores are scarcest.

Writing the journal into recycled files would save a fifth of a sync's CPU (175 to 236 µs against 270 to 291, alternately, on ext4 without its journal), and none of its wait. It was not built.

## Sealing

| Change, alone | Before | After |
|---|---|---|
| An open run's lists are emptied and used again | 99 B of garbage a record, which lived for most of a minute | None after a stream's first run |
| With the tails' limit, what a node promotes | 26 to 33 MB a second | 10, once its tails have grown |
| The keys of a block, and its packed columns, without an array for each column | 54 and 38 B a record | 24 and 18; no time gained |
| A series in one buffer | 219 B for each state record's share of counts | 140 |
| A copied block: hashed once, each skeleton checked once for a reply, in a spare array | 492 to 1,012 ns a record, and 680 to 710 B | 457 to 758, and 385 |
| A select unseals its rows of a block together, from the thirteenth on | 0.9 µs a row | 0.2 µs and the block's columns (estimate) |

**A wrong guess.** Taking rows apart costs 200 ns, in 31 steps, and the form is guessed at the first try for nine rows in ten. I put that down to mispredicted steps, and rewrote both ways to take one step for all rows of a form, without branches
(`experiments/storing/a-step-at-a-time.patch`). Splitting and columns took 310 ns against 273, unsealing 130 against 174, and reading back 70 against 63. The loops are too short, with ten rows to a form, and the work is the instructions.

## The feed

| Change, alone | Before | After |
|---|---|---|
| A shared route keeps its numbers (`FedTuple`), and no record is built for it (`FedChanges`) | 190 to 830 ns a route of the first state, and 119 B | 80 to 270, and 49 B (`FirstRoutes`, alternately) |
| A tuple is kept for other switches from its second message on | 74,000 routes a second that are one switch's own went through a table of 65,536, so some 40 MB survived each collection (estimate) | They die young |
| The sealer waits up to 240 ms for the home's tap; a row's shape is read once; buffers are kept; devices are listed only when they change (not apart) | 145 to 176 ms a second, and 125 to 133 MB | 114 to 133, and 52 to 59 |

The first state cost the five followers 170 core-seconds, on one thread each, and so reached the index up to 40 s after it was stored. Questions begin at 30 s.

## Checkpoints leave the sealer's thread

A checkpoint waits for four syncs, a flush of RocksDB and the deletion of up to 256 MB, every few seconds, and nothing was sealed meanwhile. A node's tails gain 105 MB a second, and have room for about 200 more.
So two slow seconds of the disk would refuse packets, and every checkpoint had blocks of packets outlive a collection. This was found by reading, after runs in which acknowledgements stalled for 2 to 4 s on idle cores. **That it caused them is not shown.**

Checkpoints now have a thread. They stop sealing only while they copy old tails forward and note the manifests. Without that, a block of packets could be sealed at a place in a file that is about to go.

On the way: a manifest took its catalog first and its index second. Blocks that were copied between the two could have given it a live set beyond its catalog. The order is now the reverse. No run has shown that.

## Live sets and merges wait until they are missed

At 0.7 of the load the indexers took 1.1 cores in the first 88 s, mostly for live sets. Every rack switch's first falls due 2,000 changes after its first state, so all come together, and rules out a fifth of its rows.
Their first merges come together too, at 16,384 rows: on five machines that took 2.7 cores through the storm at the pause, and 92% of one indexer's thread.

| Option | Verdict |
|---|---|
| A later first one | It only moves the burst, and tests that rest on its size would stop meeting live sets |
| A share of a core | Needs a clock, and a spine that every question reads waits behind 3,000 racks |
| Only for streams that are read | Questions read 1,100 racks a second |
| **When selects have read 512 replaced versions or searched 512 runs, or else after a wait that differs from stream to stream** | Chosen. It is taken once going without has cost as much |

For a stream that nobody misses it in, a record is visited about 1.13 times in place of 1.33. **The rest of the gain in a run of four minutes is work put off, and spread:** such a rack's first live set comes after three to six minutes, and its first merge after three to thirteen.
A select of it searches up to 23 runs of a level, where it searched up to 7.

## A mistake

I let a stream keep an array of up to 8 MB, for a controller that the load turned out not to have. After a replay a quiet stream then kept its backlog's array, and the journal is kept by the size of the tails.
`DiskFaultTest` failed 5 times in 16, with 848 KB of journal in place of 72. No array is kept after a backlog now, and a checkpoint first seals what is due, as it did when both shared a thread.

## A start

Replay spent 31% of its time growing tails by halves. A tail now knows the size of its stream's last block after a start or a copy too, and that fell to between 6 and 17%. The start took 4.1 to 6.2 s either way, on three busy cores, so no gain is shown.
Growing by an eighth just past that size took a node's tails from 371 MB to 309.

## At full size

One profiled run each on one machine of 32 cores, with other changes between them. Both collapsed once questions began, so only the first load and the warm-up compare. 16a35627 has the checks and the spare arrays, and 0664e5b6 also the direct packets and the feed's changes.

| All five nodes | 16a35627 | 0664e5b6 |
|---|--:|--:|
| Writing packets in the warm-up, cores | 0.87 | 0.19 |
| The feed in the first load, core-seconds | 218 | 161 |
| The feed in the warm-up, cores | 1.31 | 1.05 |
| Sealing in the warm-up, cores | 0.80 | 0.71 |

So the first state gained a quarter, where `FirstRoutes` promised two thirds. On a full machine the followers miss the cache in comparing each tuple's bytes, and in taking its numbers.
The checkpoints' thread and the later merges have not run at full size.

**The target of 3 cores and 1.5 GB of garbage a second is missed.** On five machines at fad43ac6, before the direct packets and the fed routes, these parts took about 6 cores, and recording made over 3 GB a second.
No fewer bytes are written. Packets are written once for each replica, and are half of them. State goes to the journal at 140 B a record, and then to a block at 7.

What is left, by that run: followers' indexing 1.0, of which a switch's own routes are 0.3; taking rows apart, columns, zstd and reading back 1.0; the state journal's syncs 0.55; checking packets 0.45; postings 0.35; series 0.25.
Sealing on one replica alone would save about 0.45 (estimate), since the others must still number a block's skeletons anew and compress it again.
