# C1021: an export got status 400 while replicas were swept unequally

**Found by** a model testing sweeps with a broken link.

**Cause.** A stub came from one replica, and its lifetimes from another that still had the record. That one gave the record's own lifetime, which no `expired` line may hold.

**Fix.** `Exporter` takes only lifetimes of earlier records.

**Test.** `BulkAfterSweepsTest.lifetimesMayComeFromAReplicaThatHasSweptOtherRecords`.

**Cost.** Such a line has no `lasted`, so a copy may say `expired` for a citation of the versions before it, as in [L70](L70-copy-loses-citations-by-key.md).
