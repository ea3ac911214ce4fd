# C988: a late first reply made the time in a spool a gap

**Found by** a model testing the fix of [W665](W665-spool-vouches-for-a-suspension.md), which caused it.

**How it showed.** An agent spooled while cut off and was restarted. The line came back at 150 ms each way. The records were saved, but the whole outage was a gap for good.

**Cause.** `LeftoverMarks` took the first measured offset as exact. A late reply makes it too small, and that counted as a clock that had moved.

**Fix.** An exchange only bounds the offset: the node read its time between the sending and the reply. The clock keeps both bounds, and a spool's marks hold if its offset is within 100 ms of that range.

**Tests.** `SuspendedSpoolTest.lateRepliesAreNotTakenForLostTime`, which failed before, and `theyExcuseNoMoreThanTheirRoundTrip`.

**Not taken.** Comparing one way only. It would vouch for stamps that are ahead by any amount, as after the cluster's time was slewed back during the outage.

**Cost.** Spooled stamps that are ahead by up to 100 ms plus a first round trip are vouched for. Those as far behind already were.

**What remains,** by reading only. The outage should still be a gap if the earlier process's own last replies were over 100 ms later than the next one's, or if the wall clock was stepped in between. A spool's note cannot tell those from lost time.
