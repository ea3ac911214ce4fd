# L59: a later export makes a copy's earlier time `expired` (open)

**Found by** a model testing the fix to [L54](L54-later-export-is-refused.md), before which such an export was refused.

**How it shows.** The source has swept records that the copy never got. Once that export is recorded, answers about the earlier time are incomplete, though all its records are there.

**Cause.** Any stand-in gives the device a floor, and a floor reaches back to the beginning.

**What is left.** Neither of these has been built. A hole in place of the floor would be unsound: replays and citations by key look at the floor to know that versions may be missing.
A read that ends before the first stand-in could be given its coverage without the floor. That needs the time of the record before it to be stored, and the cache of selects to keep the two kinds apart.

**Test.** `BulkAfterSweepsTest.aTimeOfWhichACopyHasEveryRecordStaysKnownAfterALaterExport`, which is expected to fail.
