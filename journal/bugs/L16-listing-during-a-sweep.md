# L16: a listing during a sweep was stale, and complete

**Found by** a model reviewing release 0.1.0.

**How it showed.** While a sweep ran, listings were stale or empty and said that they were complete: 6 of 24.

**Cause.** Two reads' coverage was merged by keeping the one with the lower mark, and so its older floor.

**Fix.** `Coverage.lesser` keeps the lower mark, the higher floor and the holes of both. `Marks`, `RecordedTables` and now `Inventory` use it. `Inventory` had
still vouched for all its reads with the coverage of the first.

**Test.** `CoverageTest.twoReadsTogetherHaveTheLowerMarkAndTheHolesOfBoth` and `SweepEdgeTest`. On three real nodes, 8 sweeps gave 869 right listings, 24 `expired` and none wrong.

**Cost.** A listing that straddles a sweep is `expired`.
