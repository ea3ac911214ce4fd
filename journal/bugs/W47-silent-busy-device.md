# `changes` was complete while a busy device that records lines was silent

**Found by** a model testing the core.

**How it showed.** A router's edit was missing from a complete list, and was in it once the router was back.

**Cause.** Whether an unlisted device records changes was judged by its last 64 records.

**Fix.** A device with unknown time in the window is searched for a change at any time, and counts if it has one or is too long to search. The
window's end is pulled back for every device that is read, so that those a second behind need no search.

**Tests.** `ChangeSearchTest.aSilentDeviceCountsIfItEverRecordedALine`.

**Cost.** A silent device's records are read once more. In a small history the window may end up to 3 s earlier.
