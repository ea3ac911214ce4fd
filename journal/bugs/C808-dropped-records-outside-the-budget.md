# C808: dropped records were kept whole, outside any budget

**Found by** a model testing shedding.

**How it showed.** A 32 MiB agent ran its 1 GiB program out of heap with 30 kB tuples.

**Cause.** Each was charged 512 bytes, whatever its size.

**Fix.** Their encoded sizes are limited to `memoryBytes` too, or to 1 MiB if that is more. Beyond it the device loses track. Without that least size, the tests' 64 KiB agents lost track after seven changes of 8 kB.

**Test.** `LedgerTest.droppedChangesAreRemembered*`.

**Cost.** A device with large tuples loses track sooner.
