# L1058: recording an export made a device's restored counts read as expired

**Found by** a model testing restores. The fix of W920 had caused it.

**How it showed.** A restored cluster was brought up to date from an export that had one more incarnation. `why` and `traffic` then lost all the switch's earlier counts.

**Cause.** An incarnation whose counts an export left out raised the device's floor, which covers all earlier time.

**Fix.** After an incarnation that has its own counts, it makes an expired hole of its own time only (`LocalHistory`). Nothing had been deleted, so the counts come back.

**Test.** `ExportedCoverageTest.earlierCountsThatTheCopyHasFromABackupStay`.

**Cost.** None.
