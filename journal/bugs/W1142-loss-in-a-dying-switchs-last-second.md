# W1142: `losses` omits a loss in a dying switch's last second

**Found by** a model testing the fixes of lists. 1c5b57d has it too.

**Cause.** Over 50 racks, `AllPairs.mayHaveARun` judged an undercounted pair by its own rows, in which the lost counts and the loss cancel.

**Fix.** Every pair with counts whose source's switch died or came back in the window is traced, as `why` would trace it. A switch that is down all through the window has no such second, and adds no pair.

**Not taken.** Reading each such pair's bucket on every switch first: that is more reads than the trace, which asks only the switches on the way.

**Test.** `UnknownCountsTest.norDoesItFromAListOfManyRacks`.

**Cost.** One trace for each rack that the dying switch's rack sent to. The pairs towards it were traced already.
