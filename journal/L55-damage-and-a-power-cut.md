# L55: after a power cut, a sole copy's damaged last write passed for a torn one

**Found by** a model reading the docs, which excused it. See [damage or environment](damage-or-environment.md).

**How it showed.** A one-node cluster dropped acknowledged records with a warning, where it should stop and say what is lost.

**Cause.** `SYNCED`, which tells the two apart, was never synced itself.

**Fix.** A sole copy syncs it before it acknowledges. A node with peers does not: to them it is an [old disk](../docs/replication.md#after-a-start), and it copies what they hold before it votes.

**Test.** `MissingFileTest.norDoesItAfterAPowerCut`, not run without the fix.

**Cost.** In a one-node cluster each acknowledgement waits for two syncs; not measured. The format is the same.

## Power cuts after this change

The check that cuts the power under load ran once with each option, for 90 s where its default is 120, on busy cores. So there were few cuts. Every node came back with all that was acknowledged. It was not run again after the later changes to `Sealer`, `StoredStream` and `Tail`.

| Run | Cuts | Records |
|---|--:|--:|
| Three nodes | 2 | 6,401 |
| One node | 9 | 20,617 |
| With sweeps | 2 | 4,003 |
| A disk error before the cut | 2 | 36,390 |
| Four nodes, with moves | 4 | 1,035 |
| With agents; 2 answers compared | 1 | 4,800 |
| Names safe only once their folder is synced | 2 | 5,374 |
