# W763: a node that was killed after a sweep showed the swept causes again

**Found by** a model testing disks and restarts.

**How it showed.** After a kill and a restart, `explain` was complete on that node and said `expired` on the others.

**Cause.** Stubs are not journaled, and the next checkpoint could be ten minutes away. What the node withheld was only in memory.

**Fix.** What a node withholds is in `sweeps.json` before it replies, and it lets go only after a checkpoint. A node that finds its peers ahead takes on their stubs. A replica also seals what it is told to sweep, where it used to pass over it. See [the decision](../decisions/fenced-and-saved-sweeps.md).

**Tests.** `SweepFaultsTest.aSweepOutlastsAKillJustAfterIt` and `aNodeMayFailAtAnyStep`.

**Cost.** Three synced writes of that file, and one more checkpoint, on each node in each sweep.
