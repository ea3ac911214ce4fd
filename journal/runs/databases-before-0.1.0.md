# Compared with PostgreSQL and ClickHouse

A team without Fabricwise would put the records in a database and walk the causes there. This page gives each store the same
records and the same walks. Every walk's vertices are checked against the simulator's graph, and none has differed.

**PostgreSQL walks faster than Fabricwise, and both peers take less CPU for live ingest.** Fabricwise is the only one of them that has both a small disk and a median walk of about 20 ms or less.

| Measure | Aim, against the better peer | Measured | |
|---|---|---|---|
| Ingest CPU for one copy | Half | 12 times ClickHouse 18's, and 3.5 times PostgreSQL's | Missed |
| p99 of a large walk | A tenth | 7 times PostgreSQL's | Missed |
| Disk, first state | No more | About half of ClickHouse's | Met |
| Disk, live changes | No more | 1.2 times ClickHouse 18's (1.5 times the [best single run](../runs/peers.md)), and a twenty-third of PostgreSQL's | Missed |

## Figures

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

## Repeating it

```sh
micromamba create -y -p /tmp/peers/pg -c conda-forge postgresql=18.6
npm install --ignore-scripts --prefix /tmp/peers/chdb chdb@3.4.0
apt-get install clickhouse-server
experiments/run peers /tmp/peers fabricwise postgresql clickhouse-18 clickhouse-lookups clickhouse
```

It starts each store on loopback in a temporary folder, and takes about 90 s for each. Name a store again to repeat it; `fabricwise-100ms` is the variant above.
Allow 40 GB of memory. Neither Debian 12 nor conda-forge has a ClickHouse server newer than 18.16, so 26.7 is its makers' embedded build, chDB, behind a small HTTP server.

## The records

The simulator plays the Tallgrass fabric's 6,000 switches, with routes summarised by pod, no padding and no incidents. Its state records make a *tape*. Packets and counts are left out.

| Phase | Records | Measured |
|---|---|---|
| Bulk: the first state and 10 s, as fast as the store takes them | 7.8 million | CPU, disk |
| Warming up with 1,000 other proofs, 10 s | 44,000 a second, a tenth of Tallgrass | |
| Live, 20 s | The same | CPU, growth of the disk, acknowledgements |
| One recorder is killed. Large walks for 20 s, then small ones for 5 s | The same | Waits |

CPU is that of the server processes, compilation and a closing seal, checkpoint or merge included. Disk leaves out journals and logs. Virtual time moves in steps of 5 ms, so times compress
better than real ones in both column stores. In 20 s a device writes less than one block, which is the worst case for Fabricwise's disk.

## The walks

A *small* proof is one packet's tree: 75 vertices on 15 devices on average. No single packet reaches 300 vertices on 40 devices, so each *large* proof has an added root that cites the paths of several:
301 to 364 vertices on 41 to 52 devices. No flow is used twice, though proofs share ancestors. Two askers each wait for an answer before the next, so a slow store is asked less.

## How each is set up

| | Copies and durability | Ingest | Walk |
|---|---|---|---|
| Fabricwise | Five nodes, three copies, synced on two, TLS. CPU is divided by three | The agent's frames, and a mark for each idle device every 500 ms (the agent sends one every 200) | `GET /v1/explain`, parsed by the client, with one node dead |
| PostgreSQL | One copy, synced, no TLS | Binary `COPY`; a primary key; 4 GB of buffers; rare checkpoints | One prepared recursive query |
| ClickHouse 18.16 | One copy, not synced, no TLS | RowBinary; sorted by id; zstd; granules of 256 | A query for each level, with the uncompressed cache on |
| ClickHouse 26.7 | One copy, synced, no TLS | The same with Delta codecs and LowCardinality. For look-ups: granules of 256 and blocks of 8 KB | The same |

The differences favour the peers. They pay for no replication, keep no marks, and have no index by key, which `why` needs. Their client packs each id into one number, and does not parse the tuples that a walk
returns. All of PostgreSQL's 2.3 GB fit in its buffers. In Fabricwise's favour, its nodes' [practice questions](../../docs/architecture.md#a-question) are skipped, since they would count as ingest.

## The designs that lost

| Command | Compares |
|---|---|
| `experiments/run copying streams 10` | [Leaderless streams with ten Raft groups](../decisions/streams-or-raft.md) |
| `experiments/run templates 20` | [Three ways to share packets' trees](../decisions/template-schemes.md), for 20 simulated seconds |
| `experiments/run walks 5 50` | [Fetching a walk with pushing it](../decisions/pull-or-push.md), on 5 and 50 nodes |
