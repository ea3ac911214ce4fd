# What the comparison with databases showed

[docs/peers.md](databases-before-0.1.0.md) has the method and the figures. This is what went wrong on the way, and what the misses are made of.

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
