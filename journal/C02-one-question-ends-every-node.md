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

**Still open.** The allowance counts what a request reads, and not what diagnosis builds from it. Sixteen questions at once, each replaying 190 lines over 990 spines, still end a node with 1 GiB of heap, in two runs of two.
One alone takes 8 s. A model found that by running the original case again, which had not been done. `checks/known-bugs/C02-questions-exhaust-the-heap.py` shows it. Not tried: charging the replay's states to the allowance, or
admitting fewer questions on a small heap.
