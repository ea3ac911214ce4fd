# One question ended every node

**Found by** a model reviewing release 0.1.0.

**How it showed.** `tuples?limit=1` on a large table, `why` over a flapping route, `export` of large records and a proof with many edges each ran a
node out of heap, and then the next. The node's own practice questions did so after every start.

**Cause.** Nothing counted what a read built.

**Fix.** A request has an `Allowance` of an eighth of the heap. The store charges it as it decodes, and the asker for what it keeps. A read that
passes it is `too_large`, and is not tried on another replica. All requests share a quarter of the heap, and one that finds it taken gets 503, so that
`too_large` never depends on other callers. `tuples` reads only the last `limit` records, `export` reads fewer at a time when they are large, and
citations are resolved 4,096 at a time. Nothing more is read for a caller who has left.

**Tests.** `LargeReadsTest`.

**Cost.** Sizing each record that is read (not measured). The limit follows the heap, so nodes with different heaps can differ on `too_large`.
`tuples` no longer uses the cache of selects, and while a node of 0.1.0 takes part it is read from upgraded replicas only.

## What diagnosis builds

The allowance counts what a request reads, and not what is built from it. Sixteen questions at once, each replaying 190 lines over 990 spines, still ended a node with 1 GiB of heap, or kept it collecting garbage for over a minute.
A model found that by running the original case again.

**Fix.** `WorkingMemory` measures the heap as traces and searches go on. Once the room for lasting objects is three quarters full, every question that has allocated over 1/128 of the heap drops its work, and starts again in its turn. One that fills
the heap alone, after a collection, is `too_large`. Work also ends when its caller has left, which only reads had noticed.

| Other way | Why not |
|---|---|
| Charge the replays to the allowance | Over half of the heap was in caches that no limit counts. And an eighth of 1 GiB would refuse a question that is answered alone |
| Fewer threads on a small heap | A question may hold 450 MB, so there would be one, for small questions too |
| Count what each thread allocates | Most is garbage, so ordinary questions would wait with the heap empty |
| Wait in place | Those that wait keep their memory |

The original case, on ten shared cores:

| Heap | Alone | Sixteen at once |
|---|---|---|
| 1 GiB | 190 causes | 4 the same; 12 got status 503 after their 60 s |
| 512 MiB, serial collector | 190 causes | The same |
| 256 MiB | `too_large` | 5 the same; 11 got status 503 |

A second search for the causes of an undated loss ([W57](W57-sweep-changes-the-causes.md)) took `too_large` for "no further cause". It now makes the answer incomplete. That was found by reading, and has no test.

**Tests.** `WorkingMemoryTest`, on a pretended heap. It was written after the fix; the case above was seen to fail before it.

**Cost.** On a tight heap a large question is begun twice, and waits for others. Garbage counts towards "tight". Above 87% a question forces a full collection. Whether a search is `too_large` can depend on what else the node holds.
