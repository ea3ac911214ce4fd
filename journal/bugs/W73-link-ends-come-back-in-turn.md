# W73: a link whose ends came back in turn was misjudged

**Found by** a model running the random histories with clocks that differ (seed 420061).

**How it showed.** A link returned, and a healthy window had a confirmed `cause`. The opposite was also possible: a link that came back before routing acted passed for a transient.

**Cause.** Since [N10](N10-receiving-end.md), a leak can begin at the sender's `port_down` and end with the receiver's. Whether the link came back was judged by the first.

**Fix.** `Leak.revivals` goes by the entry with which the leak last showed.

**Test.** `ReroutingTest.alsoIfBothEndsOfALinkFurtherOnComeUpInTurn` and the one after it.

**Cost.** None.
