# Recording's CPU at full load, and its roofline

**Problem.** Five recorders may take 7 cores at oncall.yaml's full load, questions included. At e7ffd55 they took 14.9, on five machines of 8 cores, in the steady phase of one profiled run. Without questions, peers' reads and the compilers, that is 11.6.
**Nothing was cut.** No single frame has over 0.31 cores, and the one cut that was tried gained nothing.

There are 510,000 records of 143 bytes a second, and 100 MB of blocks, so 1.5 million copies of records and 520 MB in all. The rooflines are estimates.

| Threads | Cores | Roofline | How that was counted | The largest parts |
|---|--:|--:|---|---|
| The protocol's loop | 2.87 | 0.6 | A hash and two copies of each byte at 3 GB/s; two cache misses a record | Sockets and TLS 0.86, appending 0.6, waiting for streams to be loaded 0.38 |
| Sealing, indexing, checkpoints, RocksDB | 2.6 | 0.5 | 300 ns a copy | Indexing new rows 0.4, matching rows 0.31, counts' series 0.24, zstd 0.17, reading a block back 0.13 |
| The feed | 1.5 | 0.25 | Five indexes at 100 ns a record | |
| Taking in blocks, and passing them on | 1.4 | 0.35 | 3.6 ns a packet, as measured; TLS | Checking them 0.42 |
| Writing and syncing | 0.75 | 0.25 | 500 syncs a second, not 2,050 | `pwrite` 0.27, `fdatasync` 0.17 |
| Taking in changes | 0.66 | 0.15 | 250 ns a record | Checking them 0.15 |
| The collector and the rest | 1.8 | 0.3 | | 2.6 GB of garbage a second, of which 545 MB are messages taken off the sockets |
| All | 11.6 | 2.4 | | |

## What failed

1.5 million of the simulator's records were sealed in one process. For each, matching took 140 ns, writing columns 57, reading back 55, and zstd 40. The whole sealer took 850.

A row's pattern has about 30 steps, a third of them for texts that never vary. [Making those plain bytes](../../experiments/recording-trials/plain-texts-as-literals.patch) gave the same blocks, in 142 and 187 ns against 158 and 137, in turns on busy cores.
I next suspected rows that try several patterns, but they try 1.08. A block has 27 forms in no order, so we believe that the time goes to mispredicted branches.

## Leads, largest first

None was built. The gains are estimates from the profile.

| Lead | Cores | Price |
|---|--:|---|
| Changes every 100 ms and not every 10 to 40, so that a batch has seven records and not under two | 2 | 45 ms on the median acknowledgement, where the aim is 40 at p99 |
| One replica seals, and [ships its blocks](shipping-blocks.md) | 0.8 | A second protocol on the usual path |
| Only the replica that is read indexes | 0.55 | The first questions after a death do it instead |
| A stream's marks as numbers, and a device's newest streams as fields, which spares four cache misses a batch | 0.15 | It is on the loop, whose busiest thread is at 69% |
| Rows matched in the order of their forms | 0.08 | |
| A radix sort of a run's postings | 0.06 | |

All together leave about 8, so 7 cores with questions need another design.
For questions, a peer's read spends 18% of its CPU indexing rows that are not yet sealed, and 20% decoding counts blocks for one pair: about 1.1 ms of a question's 19.
