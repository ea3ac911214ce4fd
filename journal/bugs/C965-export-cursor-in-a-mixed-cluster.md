# C965: a node that was not yet upgraded refused an export's `next`

**Found by** a model testing the fixes of the sweeps.

**How it showed.** It gave status 400 during a rolling upgrade. The fix of [K2](K2-export-without-began.md) had caused it.

**Cause.** Older nodes take only a plain id.

**Fix.** `next` carries the time only once every node has been heard on this release.

**Tests.** `BulkAfterSweepsTest.whileANodeMayRunAnOlderReleaseTheNextPageIsAPlainId`.

**Cost.** An export without `began` is protected only from then on.
