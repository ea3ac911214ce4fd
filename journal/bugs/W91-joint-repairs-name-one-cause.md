# W91: of two links that were repaired together, one was named

**Found by** `RealFrrTest`, which failed by chance in CI.

**How it showed.** Two links failed, and together cut a pair off. Both came back within a second. The answer then named one of them, and stayed `in_flight` for good.
It showed once in about 50 runs on real routers. In virtual time, with random delays in each session and feed, 15 of 63 histories were wrong, 2 of them complete.

**Cause.** A spell's causes are those of its last moment. Either repair ends the loss, so that moment shows whichever route was about to arrive, or an entry that says a session is slow.
W44's fix went back to before the last repair only, when the other was already on its way, and took that moment's causes only if they were the same.

**Fix.** `BeforeRepairs` goes back to before the first repair of any candidate. It takes that moment's causes if they are joint, include those of the last moment, and each of the others was undone before the spell ended.
An entry of unrecorded origin is left out only if it came after one of those repairs, and has gone again or came after the last.

The first guess was that the test asked too early, since its wait did not cover `in_flight`. Asked 4 s later, the answer was the same. The wait now covers it too.
Searching before the repair for every ended loss would double each one's time, so that is done only where two candidates were undone, or such an entry is a cause.

**Tests.** `JointRepairsTest`. With the fix, 100 of 100 random histories are right.

**Cost.** One to three more searches for such answers, and one more batch of reads for each search.
