# C48: large records that were cited by key stopped sweeps for good

**Found by** a model checking the promises, as a lead.

**How it showed.** Only in a test: the mark failed with "cannot read what was cited", and would have each time.

**Cause.** It reads 512 citations at once, within the memory of one request, and took a result that did not fit for one that could not be reached.

**Fix.** Those that do not fit are read again, in halves.

**Tests.** `MarkerTest.moreCanBeCitedByKeyThanFitsInMemory`.

**Cost.** None known.
