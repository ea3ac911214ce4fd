# N1039: a short pause of the adapter skips listings

**Found by** a model testing the adapters on real FRR routers.

**How it showed.** The adapter was stopped for 1.8 s, in which a router discarded a rack for 1.5 s. No record or gap showed it, and a complete `trace` delivered.

**Cause.** Only a router's latest listing was kept, and polled.

**Fix.** Listings wait in a numbered queue, and a missing one is a gap. Each has [its own date](N1038-queued-listings.md). A route that lasted half a second by those dates is recorded before the next listing replaces it.
A router's other records wait until a listing has passed their time, since they would push a late change's date back.

**Tests.** `ListingFeedTest.noneOfThoseThatComeAtOnceIsSkipped`, and `ListedTableTest.aRouteThatCameAndWentWhileListingsWaitedIsRecordedWithItsOwnTimes` and the one after it.

**Cost.** A router's records reach the cluster up to a second later. Its mark is no later than before.

**Wrong guess.** That a queue would do. The two changes then come in one tick, and leave only a caveat that `trace` does not heed.

**What is left.** FPM has no times, so such a pause there still leaves only the caveat (part of C955).
