# C6801: a sweep of old changes made questions about now costly, and some incomplete

**Found by** a model that looked for questions which leave the index, at 7e1790c.

**How it showed.** With changes kept for 100 minutes, a question took 757 reads for 39 once sweeps began. Of 2,100, 254 were refused, and 36 called a device `unreachable`.

**Cause.** After a sweep no two replicas had the same past, since each notes its own time for it, so the caches seldom hit again. Each sweep also emptied them, and raised the floors one device at a time, for each of which a question started again.

**Fix.** Floors rise together at the sweep's decision, and what is in memory loses just the swept records. See [the decision](../decisions/memory-through-a-sweep.md).

**Test.** `MemoryAcrossSweepsTest`. The script then gave 60 reads for 32, with none refused or incomplete.

**Cost.** See the decision.
