# W141: standing loss was listed with an invented share

**Found by** a model testing the fixes to allow-lists.

**How it showed.** Beside a removed permit, `context.earlier` had the default deny as an observed loss of 25%, or with the permit's drops. It had dropped 1%, or nothing.

**Cause.** It was described at its first moment, before any counts, or from intervals that the other spell shared.

**Fix.** It is described at the last moment when it was alone, from the intervals that no other spell shares. With none it is predicted. If it is unused, it is in `context.unused`, whose entries are always predicted.

**Tests.** `SharedDropsTest.aDefaultDenyIsListedWithItsOwnShare` and `orAsUnused`, seen to fail without the fix.

**Cost.** None measured.
