# C1095: with one link broken, two leaders ended each other's sweeps

**Found by** a model testing the sweeps' fixes.

**Cause.** Each came first among the nodes that it saw, and the third node obeyed whichever had begun last. Each also finished the other's open sweep at once.

**Fix.** A node first asks its peers whether they lead a sweep, or a node does that it cannot reach (`Leadership`).

**Not taken.** Deferring to the earlier node would stop all sweeps if that one reached too few. A lease on each term needs a time limit, and a mark can take hours.

**Test.** `SweepFaultsTest.twoLeadersWithABrokenLinkBetweenThemTakeTurns`.

**Cost.** One call to each peer before a sweep.
