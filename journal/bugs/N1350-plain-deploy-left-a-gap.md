# N1350: a plain `ovs-ofctl` deploy left a gap, and lost the guilty line

**Found by** a model testing the fixes of the adapters.

**How it showed.** After `del-flows` and `add-flows`, 3 of 8 faulty deploys had a gap and named no line. Of 25 harmless ones, 8 left a gap.

**Cause.** The [attempt at N1220](N1220-held-removal-never-recorded.md) left a gap whenever a record went past a held removal. `ovs-ofctl` counts as an old controller while it runs, so the deploy itself changed the record of table misses.

**Fix.** That attempt was undone.

**Test.** `OriginsTest.anOldControllerThatLeavesInTheMiddleOfADeployLeavesNoGap`, which fails with the attempt put back.
