# L51: an export left out freed incarnations

**Found by** a model testing the fixes to retention.

**How it showed.** The cluster that recorded such an export took other content under their ids. A line from the middle of one was refused for a hole.

**Cause.** `Exporter` walks the incarnations that are there, and says nothing of those that the [stubs list](L43-freed-ids-take-other-content.md).

**Fix.** Where a device has lines that stand in for expired records, any incarnation that is absent between two others below their floor may have been freed. Its lines are refused as expired.

Naming the freed ones in the export was the other way. It covers only the 64 that are listed, and only new exports, and each would be a stream that the other cluster never frees.

**Test.** `BulkAfterSweepsTest.whereAnExportIsRecordedTheFreedIncarnationTakesNoOtherContent`. It replaces the expected failure, which asked for that other way. It was not run without the fix.

**Cost.** The source acknowledges a freed incarnation's own lines again, and the copy refuses them, with the advice to leave them out. No change of format.
