# N86: a blackhole of the source's hosts was a complete `no_fault`

**Found by** a model testing real FRR routers.

**How it showed.** With a loose `rp_filter`, a blackhole for a /27 of the source's rack dropped what those hosts sent.

**Cause.** The route was excused as a copy of the recorded table's, and no trace looks up a source.

**Fix.** Beside a loose `rp_filter`, a route that discards a part of a rack is selective for the packets from there. For the packets to there it is still traced, and named completely.

**Tests.** `KernelListingTest.aRouteThatDiscardsStopsWhatItsHostsSendIfSourcesAreChecked`, `BlindSpotsTest.anEntryThatGoesBySourceCountsOnlyForWhatItsHostsSend`.

**Cost.** A new optional value field, `by_source`. A part of a rack that has no route at all is not covered.
