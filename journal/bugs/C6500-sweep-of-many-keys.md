# C6500: a sweep of two million keys ended the node at every start

**Found by** a model testing memory at its limits.

**How it showed.** One device had two million old keys, and the heap was 256 MiB. Each start ran out of memory in the sweep, and then the next node did.

**Cause.** `Roots` held five longs for each key, and `StreamSweep` two tables of them.

**Fix.** Both hold keys for an eighth of the heap, and read the device again for the rest. See [memory follows the work](../decisions/memory-follows-the-work.md).

**Tests.** `MarkerTest.moreKeysAreSweptThanFitInMemory`. `aMarkIsTheSameHoweverFewKeysItHolds` and its like in `SweepTest` show that passes change no result.

**Cost.** Beyond a million keys on one device for each GiB of heap, the time is quadratic.
