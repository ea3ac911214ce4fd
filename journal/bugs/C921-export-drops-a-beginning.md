# C921: an export lost the time at which an incarnation began

**Found by** a model testing exports, restores and upgrades.

**How it showed.** A monitor that had only marks got a gap for its whole life in the copy, and complete answers became `unknown`.

**Cause.** Only the last mark was exported.

**Fix.** An incarnation that began before its first record opens with a progress line.

**Tests.** `ExportedCoverageTest.anIncarnationBeginsWhenItDidThoughItsFirstRecordCameLaterOrNever`.

**Cost.** A restored cluster refuses that line for a device that its backup lacks, and says to leave it out.
