# W1020: a frozen zone vouched for its own old time

**Found by** a model testing the promises. Two of five nodes stood still with their clocks. On waking, one gave a complete answer about now without a change that was 7 s old.

**Cause.** A node has the time of each such question confirmed by the first peer that replies. The nearest is in its own zone, and was as far behind.

**Fix.** `ClockCheck` asks, and believes, only nodes of other zones while any is up.

**Not taken.** A majority's replies: pings for each question would grow with the cluster.

**Test.** `ClockFaultTest.aZoneThatWasFrozenDoesNotVouchForItsOwnTime`.

**Cost.** The round trip beside each question about now crosses zones. For nodes that share a machine and are given no zone, see [K5](K5-old-time-after-all-nodes-froze.md).
