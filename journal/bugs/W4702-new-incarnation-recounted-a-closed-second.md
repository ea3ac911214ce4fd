# W4702: a new incarnation's counts changed a second that was closed

**Found by** [a trial of `POST /v1/counts`](../runs/rejoining-classes-and-counts-under-faults.md). The Java agent has long had it too.
A switch's next incarnation sent counts for a second that its last had closed, as a writer might that sends its queue again after a restart. They were added, and a complete `no_fault` about that window became a complete `unexplained`.

**Cause.** A mark closes only its own stream, and only a state record is checked against its incarnation's beginning. The Python module refuses such a second itself, so its tests never sent one.
The agent took one until its first tick, or for as long as its watermark was that old.

**Fix.** `CountsLoader` refuses a second that had ended when the incarnation began. No mark of an earlier incarnation is later than that.
The agent records such counts as a gap, like any late ones, and `addCounts` throws.
The check is not in `BatchCheck`, where it would also bind the agents of earlier releases in the middle of an upgrade.

**Tests.** `python/test_fabricwise.py`, `CountsTest`; `TrafficTest.aNewIncarnationAddsNothingToASecondThatWasClosed`.
