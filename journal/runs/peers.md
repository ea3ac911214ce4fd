# What the comparison with databases showed

[docs/peers.md](../../docs/peers.md) has the method and the figures. This is what went wrong on the way, and what the misses are made of.

**The wrong guess.** The aim of a tenth of the better peer's walk came from a test of ClickHouse alone, where a walk took 200 ms. PostgreSQL answers the whole walk in one
recursive query, from memory on one node, in 3 ms. It pays with 23 to 87 times the disk, so 30 days of history would not be in memory. Cold walks were not measured for any store.

**Two faults of the harness**, both against Fabricwise:

| Fault | Effect | Fix |
|---|---|---|
| New nodes ask themselves practice questions, and `explain` does not pause them | Live ingest seemed to cost 57 µs a record and copy, not 17 | Use them up before loading |
| The tape's dates were months old, so every device was lagging and each `explain` made the replicas check with each other | Large walks had a p99 of 32, 48, 81 and 96 ms at loads of 35, 32, 67 and 61. From the scheduled moment, the last two were 591 and 1,300 ms | Move live records to the present, and send idle devices' marks |

**Where the CPU goes.** At 44,000 records a second over 6,000 devices, a 10 ms frame has about one record for each device in it, and each such batch is proposed, voted on and confirmed. The same nodes take 5 µs a
record in bulk. ClickHouse gets a second's records at once. A profile of ingest with walks, a minute after the start, still had a quarter of its samples in the compiler and 30% in the network threads.

**Tuning ClickHouse 26.7.** Each level of a walk is a query, and no setting that was tried brought the median walk under 75 ms.

| Granule, and least block | Disk for a live record | Live CPU | Large walk, p50 | Runs |
|---|--:|--:|--:|--:|
| 8,192 rows, 64 KB (the default) | 12.5 B | 6.6 µs | 304 ms | 1 |
| 256 rows, 64 KB | 7.5 B | 3.4 µs | 135 ms | 1 |
| 256 rows, 8 KB | 16.2 B | 4.6 µs | 90 ms | 3 |

The middle row is the least that any store's disk grew, and Fabricwise's 11.5 B is 1.5 times that. The growth over 20 s depends on which merges fall inside it, which probably explains why the default did worse.
Its recursive queries were not tried.

## Method and figures

As of f3c83a8.

| Measure | Aim, against the better peer | Measured | |
|---|---|---|---|
| Ingest CPU for one copy | Half | 12 times ClickHouse 18's, and 3.5 times PostgreSQL's | Missed |
| p99 of a large walk | A tenth | 7 times PostgreSQL's | Missed |
| Disk, first state | No more | About half of ClickHouse's | Met |
| Disk, live changes | No more | 1.2 times ClickHouse 18's (1.5 times the [best single run](../runs/peers.md)), and a twenty-third of PostgreSQL's | Missed |

### Figures

Each is the median of three runs, with the range where it matters. The machine was a 32-core AMD EPYC virtual machine that other work kept overloaded, so the waits are
rough. The peers took turns, and Fabricwise's runs were made beside their third round.

| | Fabricwise | PostgreSQL 18.6 | ClickHouse 18.16 | ClickHouse 26.7, for look-ups | 26.7, default (one run) |
|---|--:|--:|--:|--:|--:|
| Year of the major version | | 2025 | 2018 | 2026 | 2026 |
| CPU for a record and copy, bulk, µs | 5.0 | 2.0 | 2.1 | 5.7 | 3.3 |
| The same, live | 17.1 (15.1 to 17.7) | 4.8 (4.4 to 4.9) | 1.4 (1.4 to 1.5) | 4.6 (4.3 to 5.1) | 6.6 |
| Disk for a record and copy, bulk, B | 2.6 | 225 | 6.1 | 8.0 | 4.9 |
| The same, live | 11.5 (10.6 to 12.7) | 263 | 9.5 | 16.2 | 12.5 |
| A batch every, ms | 10 | 100 | 1,000 | 1,000 | 1,000 |
| Then its acknowledgement, p99, ms | 36 (13 to 41) | 87 (49 to 128) | 225 (185 to 279) | 400 (289 to 694) | 347 |
| Large walk, p50, ms | 17 (9 to 21) | 3.3 (3.1 to 3.4) | 57 (44 to 65) | 90 (77 to 127) | 304 |
| Large walk, p99, ms | 54 (20 to 77) | 8.2 (5.0 to 8.9) | 86 (61 to 153) | 155 (102 to 342) | 609 |
| Large walks done, of 1,000 | 1,000 | 1,000 | 549 to 884 | 289 to 514 | 124 |
| Small walk, p99, ms | 17 (6 to 29) | 2.3 (1.9 to 4.2) | 61 (39 to 82) | 116 (45 to 127) | 228 |
| Machine's load during the large walks | 36 to 62 | 22 to 110 | 37 to 47 | 38 to 52 | 80 |

With a batch every 100 ms, as PostgreSQL gets, Fabricwise's live CPU was 8.6 µs in one run.

**Large proofs with one recorder down** must come within 100 ms at p99, and the goal is 20. Counted from each walk's scheduled moment, at 50 a second, the p99 was:

| Machine's load | p99 from the scheduled moment | |
|--:|--:|---|
| 36 | 19.6 ms | Meets the goal |
| 45 | 88 ms | Meets the limit |
| 62 | 240 ms | Misses it |

The figures above are from before release 0.1.0. Two runs of Fabricwise alone at the later commit eeb3c27, at a load of 6 to 14, were no better, and
in bulk were worse, for a reason that is not known: 12 and 18 µs for a bulk record, 18 and 22 for a live one, and a p99 of 51 and 218 ms for large proofs.

It starts each store on loopback in a temporary folder, and takes about 90 s for each. Name a store again to repeat it; `fabricwise-100ms` is the variant above.
Allow 40 GB of memory. Neither Debian 12 nor conda-forge has a ClickHouse server newer than 18.16, so 26.7 is its makers' embedded build, chDB, behind a small HTTP server.

### The records

The simulator plays the Tallgrass fabric's 6,000 switches, with routes summarised by pod, no padding and no incidents. Its state records make a *tape*. Packets and counts are left out.

| Phase | Records | Measured |
|---|---|---|
| Bulk: the first state and 10 s, as fast as the store takes them | 7.8 million | CPU, disk |
| Warming up with 1,000 other proofs, 10 s | 44,000 a second, a tenth of Tallgrass | |
| Live, 20 s | The same | CPU, growth of the disk, acknowledgements |
| One recorder is killed. Large walks for 20 s, then small ones for 5 s | The same | Waits |

CPU is that of the server processes, compilation and a closing seal, checkpoint or merge included. Disk leaves out journals and logs. Virtual time moves in steps of 5 ms, so times compress
better than real ones in both column stores. In 20 s a device writes less than one block, which is the worst case for Fabricwise's disk.

### The walks

A *small* proof is one packet's tree: 75 vertices on 15 devices on average. No single packet reaches 300 vertices on 40 devices, so each *large* proof has an added root that cites the paths of several:
301 to 364 vertices on 41 to 52 devices. No flow is used twice, though proofs share ancestors. Two askers each wait for an answer before the next, so a slow store is asked less.

### How each is set up

| | Copies and durability | Ingest | Walk |
|---|---|---|---|
| Fabricwise | Five nodes, three copies, synced on two, TLS. CPU is divided by three | The agent's frames, and a mark for each idle device every 500 ms (the agent sends one every 200) | `GET /v1/explain`, parsed by the client, with one node dead |
| PostgreSQL | One copy, synced, no TLS | Binary `COPY`; a primary key; 4 GB of buffers; rare checkpoints | One prepared recursive query |
| ClickHouse 18.16 | One copy, not synced, no TLS | RowBinary; sorted by id; zstd; granules of 256 | A query for each level, with the uncompressed cache on |
| ClickHouse 26.7 | One copy, synced, no TLS | The same with Delta codecs and LowCardinality. For look-ups: granules of 256 and blocks of 8 KB | The same |

The differences favour the peers. They pay for no replication, keep no marks, and have no index by key, which `why` needs. Their client packs each id into one number, and does not parse the tuples that a walk
returns. All of PostgreSQL's 2.3 GB fit in its buffers. In Fabricwise's favour, its nodes' [practice questions](../../docs/architecture.md#a-question) are skipped, since they would count as ingest.

### The designs that lost

| Command | Compares |
|---|---|
| `experiments/run copying streams 10` | [Leaderless streams with ten Raft groups](../decisions/streams-or-raft.md) |
| `experiments/run templates 20` | [Three ways to share packets' trees](../decisions/template-schemes.md), for 20 simulated seconds |
| `experiments/run walks 5 50` | [Fetching a walk with pushing it](../decisions/pull-or-push.md), on 5 and 50 nodes |
