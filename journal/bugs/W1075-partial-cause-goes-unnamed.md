# W1075: a line went unnamed if its undo left some ports shut

**Found by** a model working on overlapping faults.

**How it showed.** A line denied all but one port. Further on, entries that are never causes denied two others. No undo ends that loss, so the line should be named as the likely cause, and nothing was.

**Cause.** Two. Progress was measured by the lost share, but a port's share depends on how many ports the filters name. And the search's best set was the one that had moved the loss most often, even if it then lost every packet.

**Fix.** A set also lessens the loss if it loses only some of the same headers, and only a set that lessens it can be the best.

**Test.** `CauseSearchTest.aLineIsNamedThoughItsUndoLeavesSomePortsShut`. The first half of the fix alone did not pass it.

**Cost.** None.
