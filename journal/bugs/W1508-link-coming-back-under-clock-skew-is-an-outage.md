# W1508: with 20 ms of skew and citations by key, a link that came back was an outage

**Found by** a model testing with random histories (`random_histories.py 7156 1 skew+bykey`).

**How it showed.** A complete answer blamed a link's failure for 15 ms of loss at its return, a minute later. No packet was lost.

**Cause.** The member cited the app's tuple by key, and that the monitor's, each just before the edit that was meant. `RivalEdits` followed the first citation's rival, but read the second by the clocks, and so came back to the failure.

**Fix.** `Origins.byAnyReading` follows the rivals at every step of a chain of triggers. The answer is incomplete, and the link's return is `possible`.

**Test.** `SkewedClocksTest.aLinksReturnIsNoCertainOutageIfTwoCitationsInARowMayMeanIt`. The numbers are under [W1507](W1507-first-version-is-blamed-under-clock-skew.md).

**Not taken.** Letting `Recoveries` excuse the leak by any reading. An app that uses a dead link a second before it returns leaves the same records, and that outage would be a complete `no_fault`.
