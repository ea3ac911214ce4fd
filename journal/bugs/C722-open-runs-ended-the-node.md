# C722: open index runs ended a node well inside its limit on streams

**Found by** a model testing overload. 3,000 devices with keys of six fields ended a 256 MiB node after 2.7 million records.

**Cause.** Each stream kept the postings of its newest rows, up to 2,047, on the heap. Nothing counted them.

**The fix.** `OpenRuns` holds them all, by their real size, within a tenth of the heap. One that is dropped is built again from its rows when a read needs it or it is full.
The rows' counts and times, which the feed asks for all the time, stay in `StateIndex`, so that recording alone rebuilds a run once at most.

**At ten times the size** the node still ended: 30,000 devices reach the limit on streams, take 115 MB of 256 by themselves, and the other shares took no notice. Tails and open runs now get their shares of what the streams leave.
The node then took 16 million records in seven minutes, but with 220 to 258 MB live. So at that limit there is little room for questions.

**Test.** `StoreHeapTest`, `MANY_OPEN_RUNS`, which also reads from runs that were dropped.

**Cost.** Each row's head is parsed twice. Beyond the budget, a read or a full run first goes through up to 2,047 rows.
