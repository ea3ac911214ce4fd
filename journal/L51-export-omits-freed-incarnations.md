# L51: an export leaves out freed incarnations (open)

**Found by** a model testing the fixes to retention.

**How it shows.** The cluster that records such an export takes other content under their ids.

**Cause.** `Exporter` walks the incarnations that are there, and says nothing of those that the [stubs list](L43-freed-ids-take-other-content.md).

**What is left.** Not tried. It could write `expired` lines for them, dated when the next incarnation began. Each would become a stream again in the other cluster.

**Test.** `BulkAfterSweepsTest.anExportNamesTheFreedIncarnation`, which is expected to fail.
