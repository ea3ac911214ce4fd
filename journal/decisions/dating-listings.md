# A listing is dated by its router's uptime

**The problem.** Listings that waited in a slow link (N1038: 10.6 s) or for a paused adapter (N1039: 1.8 s) were dated by their arrival.

| Option | Result |
|---|---|
| Call it a gap when a listing may have waited | Kept for earlier scripts, at 1 s. Any stall of the adapter is then a gap, and a wait in a link that is cut for 2 s looks like an idle connection |
| The script waits for a reply to each listing | Not built. Nothing queues, but nothing is listed while the adapter is paused, so N1039's outage stays unseen |
| The router's wall clock | Not built. It would have to agree with the cluster's, and it can step |
| The router's uptime, against the quickest arrival on the connection | Chosen. N1039's outage of about 1.5 s was recorded as 1.57 s, and N1038's router lags |

Two clocks drift, so the quickest arrival is allowed to age by 1%, but only while nothing waits. A queue that grows slowly therefore cannot pass for drift.
