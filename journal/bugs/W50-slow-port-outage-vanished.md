# W50: an outage vanished if one recovery both began and ended it

**Found by** a model testing the fixes to diagnosis. It came with the fix for [W02](W02-clock-ahead.md), and release 0.1.0 did not have it.

**How it showed.** A monitor reported a link up, routing took it back into use, and the port came up 60 s later. Half of the packets were lost meanwhile. Once that was over, the answer was a complete `no_fault`.

**Cause.** `Transients.isAfterRecovery` took any such leak for the order in which one recovery was recorded, however long it lasted.

**Fix.** The first fix bounded the rule at 5 s, which still dropped a port that was up to 5 s late. `Recoveries` now goes by what is known of the order:

| The leak | It is |
|---|---|
| Began with a record that cites the one which ended it | No loss: the citation proves that only the clocks differ |
| Began and ended on one switch, so by one clock | A spell, however short |
| Began and ended on two | A spell if packets were seen lost, or after 5 s in all. Else a listed transient. While it is young and open, the answer is `in_flight` |

**Test.** `ReroutingTest.aPortThatComesUpLongAfterItsLinkLosesPacketsMeanwhile` and the three after it.

**Cost.** For up to 5 s after such a leak begins, an answer is incomplete where it named a cause that it later took back.
