# C7004: `incidents --since 5s` failed with status 500

**Found by** a model testing the lists after the first fixes. It took over 50 racks, and a switch that had ever leaked. The fix of W6647 had brought it.

**Cause.** The present's counts are read to the last whole 5 s, which lay before the window's beginning. A range refused those bounds.

**Fix.** The counts' window begins no later than it ends.

**Test.** `WideIncidentsTest.aWindowOfTheLastSecondsIsListedAfterALeak`.
