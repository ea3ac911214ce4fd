# W45: answers that stayed `in_flight` with nothing on its way

**Found by** a model running the tests, on the rebuilt diagnosis. Release 0.1.0 did not have it.

**How it showed.** On real FRR, a hijack by two lines of one commit named both lines and never became complete. So did three generated incidents with full tables: 7001503, 201791 and 201886.

**Cause.** Three doubts were wider than their reasons.

| Doubt | Also fired on |
|---|---|
| A fault was made again before its repair had arrived (`HeldBack`) | The other joint cause, which passed for an earlier version of itself |
| A route was late (`RouteSlotReplay`) | The microsecond between its removal and its rejection, which are one change |
| A change had not reached the switch when the next came | Changes that only retag the route, or do not touch it |

**Fix.** A record is no earlier version of itself. Lateness is judged after the last record of each change, and only for changes that move the route or its next hops.

**Tests.** `FabricTest.twoLinesAMomentApartThatHijackHalfARackAreBothNamed`, and those seeds in `HardCausesTest` and `RandomCausesTest`.

**Cost.** Not measured.

**Wrong guess.** The first test of the hijack passed without the fix: in virtual time both lines had one stamp.
