# One count dated far ahead made the budget delete nearly all counts

**Found by** a model reviewing release 0.1.0.

**How it showed.** One row with nanoseconds for microseconds, on one switch, and at `counts.budget` every node dropped the counts of all devices.

**Cause.** No block's time was checked, and the budget dropped a sixteenth of the span of time.

**Fix.** The budget drops by bytes: the extents that begin earliest, until a sixteenth of it is free (`OldestFirst`). The recorders check a block's
times as they do a record's.

**Tests.** `TrafficHistoryTest.oneCountFromTheFarFutureDoesNotMakeTheBudgetTakeAllTheOthers`.

**Cost.** Not measured. A far-future row that 0.1.0 stored still makes its own device's counts read as `expired` once it goes.
