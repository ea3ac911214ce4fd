# L986: an edited file gave an id a second content after a snapshot

**Found by** a model testing the fix of L30.

**How it showed.** L30's history, with no boot. `record` was given the first record again, and a changed second. It was acknowledged.

**Cause.** A writer that repeats the last surviving record passes for one that knows the end. An anchor that was ahead of the disk counted only as a boot does, though it proves a rollback.

**Fix.** Such a disk now counts as a copy, and casts no vote until it has caught up with both peers.

**Test.** `OldDiskTest.aDiskThatItsMachineKnowsToBeOld*`, which was not run without the fix.

**Cost.** None for an honest restart.

## After a boot

**Fix.** Repeating a record no longer counts for anything: see [the decision](../decisions/who-writes-after-a-boot.md), which has the cost.

**Tests.** `OldDiskTest.norDoesOneWhoseMachineHasBooted`, which failed before, and `norAMarkBehindTheLastRecordThatSurvives`.
