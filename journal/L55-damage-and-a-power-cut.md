# L55: after a power cut, a sole copy's damaged last write passed for a torn one

**Found by** a model reading the docs, which excused it. See [damage or environment](damage-or-environment.md).

**How it showed.** A one-node cluster dropped acknowledged records with a warning, where it should stop and say what is lost.

**Cause.** `SYNCED`, which tells the two apart, was never synced itself.

**Fix.** A sole copy syncs it before it acknowledges. A node with peers does not: to them it is an [old disk](../docs/replication.md#after-a-start), and it copies what they hold before it votes.

**Test.** `MissingFileTest.norDoesItAfterAPowerCut`, not run without the fix.

**Cost.** In a one-node cluster each acknowledgement waits for two syncs; not measured. The format is the same.
