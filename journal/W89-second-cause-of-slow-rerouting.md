# A second cause of slow rerouting is left out

**Found by** a model running generated incidents (seed 91000037).

**How it shows.** A link fails, and rerouting takes over 5 s. The link alone is confirmed. By the oracle, undoing the rack's first announcement would also have ended the loss.

**Cause.** Not traced. It may be the oracle's: in that rerun there may be less to reroute, so that the same loss passes as a transient.

**Not fixed,** and not tried, for lack of time.

**Tests.** `HardMomentsTest.everyCauseOfSlowReroutingIsNamed` is expected to fail.
