# W702: hosts that were restored one by one disagreed for good

**Found by** a model testing the operator's tools.

**How it showed.** One node gave a new agent a gap from 1970, and the others one from the backup.

**Cause.** Each host took the time of the restore, and the agents' first number, from its own clock. The check compared only the backup.

**Fix.** All go by the host that was restored last (`Origin.with`). Nodes that an earlier release left at odds compare at each start, and keep all their numbers, since an agent may have any.

**Tests.** `RestoredOriginTest.hostsThatWereRestoredOneByOneGoByTheLast`, and the test after it.

**Cost.** One call to each peer at a start.
