# L55: after a power cut, a sole copy's damaged last write passed for a torn one

**Found by** a model reading the docs, which excused it. See [damage or environment](../decisions/damage-or-environment.md).

**How it showed.** A one-node cluster dropped acknowledged records with a warning, where it should stop and say what is lost.

**Cause.** `SYNCED`, which tells the two apart, was never synced itself.

**Fix.** A sole copy syncs it before it acknowledges. A node with peers does not: to them it is an [old disk](../../docs/replication.md#after-a-start), and it copies what they hold before it votes.

**Test.** `MissingFileTest.norDoesItAfterAPowerCut`, not run without the fix.

**Cost.** In a one-node cluster each acknowledgement waits for two syncs; not measured. The format is the same.

## Power cuts after this change

The check that cuts the power under load ran once with each option, for 120 s on busy cores, after [L66](L66-freed-before-its-sweep-is-saved.md). Only [C63](C63-retention-stops-after-a-full-disk.md) has changed the store since. So there were few cuts. Every node came back with all that was acknowledged.

| Run | Cuts | Records |
|---|--:|--:|
| Three nodes | 3 | 7,169 |
| One node | 5 | 12,713 |
| With sweeps | 5 | 12,029 |
| A disk error before the cut | 2 | 47,684 |
| Four nodes, with moves | 3 | 773 |
| With agents; no answer was compared | 1 | 2,232 |
| Names safe only once their folder is synced | 2 | 6,623 |
