# L57: an `expired` line could reach into the future

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** A line with `through` in 2099 was accepted, and the device's present then read as expired, for good.

**Cause.** Only a record's own time was compared with the cluster's.

**Fix.** `BatchCheck` holds `through` to the same limit.

**Test.** `RefusalTest.nothingCanHaveExpiredThroughTheFuture`, seen to fail.

**Cost.** None.
