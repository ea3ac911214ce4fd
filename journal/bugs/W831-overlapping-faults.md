# W831: wrong answers about overlapping faults, with K6, K7, W410, W411 and W413

**Found by** models running generated incidents. The mended seeds are in `HardMomentsTest`.

| Id, seed | Cause | State |
|---|---|---|
| W831 61800111, K6 93100054 | [W392](W392-a-lost-permit-begins-the-loss-again.md) | Fixed |
| W831 61800142 | Just after two failures, the look ahead found the old bug that kept their members, and `Incidents` threw that away | Fixed: an older deploy is kept |
| K6 93100040 | An entry outlived a rollback. The buggy version was no candidate, and the rollback was named | Fixed: the search reaches it, and a rollback yields to it |
| W831 61800202 | An undeclared bug keeps a member, and a second failure hides it from the look ahead | Fixed: the look ahead stops before the first failure is repaired. That alone named only the bug, so a failure whose undo ends the loss now stays a joint cause |
| W831 61800231 | An undeclared bug's entry is for a dead switch | [The judge erred](W1082-errors-of-the-judge.md) |
| W831 61800112 | The share is from before a transient | Fixed: an open loss that was observed is described at the moment |
| K6 93100089 | A shared counter had 3,216 drops and 3,276 recorded packets, and each loss took its own as exact | Fixed: the surplus widens `share_bounds` |
| K6 93100091 | A repaired switch is no candidate, since the entry's removal cites a drain | Now `in_flight`, as is any answer that leaves out the failure whose repair ended the loss: the undo needs a write that was never made. It still does not name the switch. Trying the failure whose repair a late entry awaits was not enough: its replay still lost the packets. Taken back |
| K7 71000052 | A repaired switch is no candidate | Now `in_flight`, by the same rule |
| K7 71000034 | Of three withdrawals in a slow rollout, the first is left out | See K7 |
| W410 93100010 | A bug's entry comes after the moment. It comes sooner in the judge's rerun | [The judge erred](W1082-errors-of-the-judge.md) |
| W411 133000041 | Rerouting had come by the moment, so undoing the pinned route does end that loss. | [The judge erred](W1082-errors-of-the-judge.md) |
| W413 133000102 | An old deny is listed apart, as documented. The judge allows that only if no newer fault hides it | [The judge erred](W1082-errors-of-the-judge.md) |
