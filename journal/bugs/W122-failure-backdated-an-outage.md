# W122: a failure that made a partial loss total was dated from the partial loss

**Found by** a model testing the fixes to finding the loss.

**How it showed.** One of two spines discarded a rack's packets. When the link to the other failed, the answer was a total loss since the first fault, with no `grew`.

**Cause.** `Growth` wanted the whole loss and one of the spell's leaks to rise at one moment. The whole rose at the failure, and the leak only at the rerouting.

**Fix.** If no leak grew as the whole rose, those count that have grown since.

**Test.** `BesideReroutingTest.aFailureThatLeavesOnlyTheBrokenPathBeginsAnOutage`. Its history was seen to give that answer in a script.

**Cost.** A leak that grew while a larger outage hid it is dated from that outage's beginning.
