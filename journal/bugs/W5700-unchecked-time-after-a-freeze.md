# W5700: a node that was cut off for a moment after a freeze gave its old time as now

**Found by** the promise check's `frozen`, on three busy cores. One node of three stood still for 6 s with its clocks. One `status` of 920 was then complete, 5.1 s old, and called a silent device current.
It had no `fabricwise-cut-off` header. That breaks P92 and P12.

**Cause.** A peer must confirm the time of each question, unless none is up: the reply is then marked as cut off. But those were two separate looks.
The node's log shows that it took both peers for down from 0.4 to 1.1 s after it woke, and stepped its clock just after. The mark is decided when a request arrives, begins and ends.
A request that spans such a moment has its check waived, and is not marked. That this request did so is inferred from the log and the code.

**Fix.** `ClockCheck` counts its waivers, and a reply is marked if there was one while its request was open.

**Not taken.** Refusing whenever no peer is up: a cut-off node must still answer, with the mark (P93). Looking at the peers once more when the check ends: that is still a second look.

**Tests.** `RoutesTest.anAnswerIsMarkedIfTheNodeWasCutOffJustWhenItsTimeWasToBeChecked`, and `ClockFaultTest.aTimeThatNoPeerCheckedIsKnownAsSuchOnceThePeersAreBack`. Both need the new method, so neither was run on the old code.
