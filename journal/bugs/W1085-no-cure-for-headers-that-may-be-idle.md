# W1085: a complete answer had no cure, because of headers that may be idle

**Found by** a model reviewing a change to `NeutralChange.isNeutralIn`.

**How it showed.** An allow-list at the source keeps port 23 from an old deny further on, which no change made. The answer was a complete `unexplained`, or left out a second allow-list (11 differences in 420 seeds from 77001000).

**Cause.** No set of undos brings that port back. Whether it has to come back depends on whose the shared drops are, and that doubt was dropped.

**Fix.** If no replay delivers, the doubts about the parts that stayed denied make the answer incomplete.

**Test.** `NeutralChangesTest.alsoWhereAnAllowListKeepsThePacketsFromAnOldDeny`.

**Cost.** Such an answer is `unrecorded` unless dropped packets are recorded.

**What failed.** The fixture had been narrowed to leave these histories out. It is true that their counts cannot show the port idle, but the wrong answers were stated as complete. The narrowing was taken back.
