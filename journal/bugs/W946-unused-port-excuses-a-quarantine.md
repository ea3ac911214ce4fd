# W946: an unused port's deny excuses a host's quarantine on the same switch

**Found by** a model working on the test of neutral changes. **Open.**

**How it shows.** A host is denied, and later an unused port on the same switch. From a window that begins after both, `why` no longer names the host's line.

**Cause.** Entries that a timeline first shows together make one class of headers, and `HeaderUse` judges the class if any of its entries is routine.

**Tried.** A class was judged only if routine entries shut all of it. That came with two rules in `Choice` for the last two seeds of W390: an edit that opens the next outage's headers sets the two apart,
and drops of what was lost anyway displace no other outage. Together they failed 19 of the 380 tests that were run, in `SpellsTest` and `TriggerTest` among others, so none was kept. They were not tried one by one.

**Test.** `HarmlessLossTest.anUnusedPortOnTheSameSwitchDoesNotExcuseAQuarantine`, expected to fail. Whether 1c5b57d has it too was not checked.
