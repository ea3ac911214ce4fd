# L50: an export of swept devices, once recorded, answered wrongly

**Found by** a model testing the fixes to retention.

**How it showed.** In the cluster that had recorded it, `tuples` was complete and empty for a time whose version had expired, and `why` reported an outage that never was.

**Cause.** An `expired` line gave only the time at which its last record was written. A version lasts until it is replaced, which is later.

**Fix.** The line also has `through`, from its stub's floor. The gaps that stand in for the records keep it as their end, and it becomes the device's floor.

**Tests.** `BulkAfterSweepsTest.anExportThatIsRecordedAgainHasExpiredAsFarAsItsSource`. `LoneNodeTest` had expected the copy to know a time that its source called expired, which was this bug. It now expects the source's floor.

**Cost.** One more field in that line. An export that lacks it is recorded as before.
