# C722: open index runs ended a node well inside its limit on streams

**Found by** a model testing overload. 3,000 devices with keys of six fields ended a 256 MiB node after 2.7 million records.

**Cause.** Each stream kept the postings of its newest rows, up to 2,047, on the heap. Nothing counted them.

**The fix.** `OpenRuns` holds them all, by their real size, within a tenth of the heap. One that is dropped is built again from its rows when a read needs it or it is full.
The rows' counts and times, which the feed asks for all the time, stay in `StateIndex`, so that recording alone rebuilds a run once at most.

**Test.** `StoreHeapTest`, `MANY_OPEN_RUNS`, which also reads from runs that were dropped.

**Cost.** Each row's head is parsed twice. Beyond the budget, a read or a full run first goes through up to 2,047 rows.
