# N917: a typed route is blamed on a line that the file took back

**Found by** a model testing the adapters on FRR.

**How it showed.** The file had a blackhole and its `no` line. The same route, typed 23 s later, was confirmed as that line's doing.

**Cause.** `no` lines were plain text, so the statement stayed in force.

**Fix.** A `no` line takes back the earlier statements that it names.

**Test.** `BeyondTheRulesTest.aLineThatTheFileTakesBackIsNotBlamedForTheSameRouteByHand`.

**Cost.** A statement that is taken back is recorded as removed, at its own line.

**What is left.** With `UNAPPLIED=1`, the line is saved, and later typed by hand. It is still named. That leaves the records of a late deploy, and it is one: the router now runs the line, and removing it and applying the file ends the loss.
