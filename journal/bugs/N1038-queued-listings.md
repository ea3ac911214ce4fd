# N1038: queued listings pass for the present

**Found by** a model testing the adapters on real FRR routers.

**How it showed.** With 3,000 routes on a link of 1 Mbit/s, a removal was dated 10.6 s late, and `why` completely reported a loss after its repair.

**Cause.** A listing was dated by its arrival, and only the time between arrivals was checked. It came with C685's fix.

**Fix.** The script sends the router's uptime before and after each listing. Its age is by how much longer those took to come than the quickest (`ListingFeed`). The router is vouched for only up to when
its last listing began. One that is 10 s old is a gap, and so is one of 3 s that changes a route. [The decision](../decisions/dating-listings.md) has the options.

**Test.** `ListingFeedTest`.

**Cost.** A router whose link cannot carry a listing a second is lagging or has gaps throughout. Listings of an earlier script have no uptime, and are a gap once they may have waited a second.

**What failed.** Taking the uptime with bash's `read`. After a `read` that timed out, the next returns what that one had buffered, even from another file. It garbled one connection in a real case, and 150 of 150 uptimes in a flood of changes.

At first any listing of 3 s was a gap. Each stall of a starved adapter then left one on every router, though the listings showed that nothing had changed.

**What is left.** A delay that the connection has had from its first byte cannot be seen.
