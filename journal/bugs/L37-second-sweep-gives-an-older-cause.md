# After a second sweep, a citation by key got an older version

**Found by** a model testing the fixes to the store and the map.

**How it showed.** A key was swept twice while its first version was kept. A record from the time of the second version, loaded afterwards, was
explained by the first, as complete.

**Cause.** The fix for [L27](L27-cause-by-key-after-a-sweep.md) finds a kept version's successor by a scan that passes over stubs. So each sweep took
its first doomed version for the successor, and overwrote the end with a later time. The property test missed it, since few of its versions outlast
two sweeps.

**Fix.** A version that has an end gets no other, and of two the earlier counts.

**Tests.** `SweepTest.aKeptVersionEndsWhereItsSuccessorBeganHoweverOftenItsKeyIsSwept`.

**Cost.** Two lookups for each version that a sweep ends.
