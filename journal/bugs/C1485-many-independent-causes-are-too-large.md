# C1485: ten denies, each behind a pinned route of its own, make the answer `too_large`

**Found by** a model comparing answers with 8d13d32's. **Open.**

**How it shows.** The causes are right, and the answer is incomplete. With 8 it is complete, and with 10, 12 or 16 it is not. 8d13d32 called all of them complete.

**Cause.** The search for a smaller set [now says when it stops](K16-what-no-record-decides.md), where 8d13d32 stopped in silence. By reading, each host's route and its deny are both candidates, so the partial sets double with each host.

**Not tried.** A lower bound: causes that each mend headers of their own, which no one change mends together, need no second look. Dropping the report again would bring back complete answers with a set that is not the smallest.

**Test.** `CauseLimitsTest.manyDeniesBehindPinnedRoutesAreNamedCompletely`, which is expected to fail.
