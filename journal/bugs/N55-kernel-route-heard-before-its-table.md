# N55: a kernel's copy of a route passed for a stray one

**Found by** a model repeating `RealFrrTest`'s hijack: once in 41 runs.

**How it showed.** The answer had the right causes, and was `unmodelled` for a BGP route that the table showed 0.2 s later. A window that ended in between stayed so for good.
An earlier run had failed in the same way after the repair, on an overloaded machine. That was not seen again.

**Cause.** A listed route was compared only with the table's last 3 s. But FRR gives a route to the kernel before it reports it.
And its going was dated at the first listing without it, which is over 3 s late if a listing takes 2 s. That is the likely cause of the earlier failure, by reading alone.

**Fix.** The table may have the route up to 3 s after the listing, and until it has said so the lack is `in_flight`. A removal says when the route was last listed, and the 3 s count from then.

Repeated hijacks on one fabric then failed once more in 12. A route's earlier stays were compared with the table at the time of its latest one, which could also excuse a stray. Each stay now has its own end.

**Tests.** `BlindSpotsTest.aKernelsRouteMayBeListedJustBeforeTheTableIsHeardOf` and `aSlowListingDoesNotMakeARouteOutlastItsTable`, which were not run before the fix, and `eachStayOfAKernelsRouteIsComparedWithTheTableOfItsOwnTime`, which failed.

**Cost.** A new optional value field, `last_listed`. A route that really is stray reads as `in_flight` for its first 3 s.
