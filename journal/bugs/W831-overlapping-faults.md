# W831: wrong answers about overlapping faults, with K6, K7, W410, W411 and W413

**Found by** models running generated incidents. The mended seeds are in `HardMomentsTest`. The rest are in `WrongMomentsTest`.

| Id, seed | Cause | State |
|---|---|---|
| W831 61800111, K6 93100054 | [W392](W392-a-lost-permit-begins-the-loss-again.md) | Fixed |
| W831 61800142 | Just after two failures, the look ahead found the old bug that kept their members, and `Incidents` threw that away | Fixed: an older deploy is kept |
| K6 93100040 | An entry outlived a rollback. The buggy version was no candidate, and the rollback was named | Fixed: the search reaches it, and a rollback yields to it |
| W831 61800202 | An undeclared bug keeps a member, and a second failure hides it from the look ahead | Open. The fix for 61800142 did not help |
| W831 61800231 | An undeclared bug's entry is for a dead switch | [The judge erred](W1082-five-errors-of-the-judge.md) |
| W831 61800112 | The share is from before a transient | [The judge erred](W1082-five-errors-of-the-judge.md) |
| K6 93100089 | The causes are right, and the counted share is not | Open, not tried |
| K6 93100091 | A repaired switch is no candidate, since the entry's removal cites a drain | Open. Trying the failure whose repair a late entry awaits was not enough: its replay still lost the packets. Taken back |
| K7 71000052 | A repaired switch is no candidate | Open. The same try did not reach it |
| K7 71000034 | Of three withdrawals in a slow rollout, the first is left out | Open, not tried |
| W410 93100010 | A bug's entry comes after the moment. Seemingly it comes sooner in the judge's rerun | Open, not tried |
| W411 133000041 | Rerouting had come by the moment, so undoing the pinned route does end that loss. The judge seems to refuse an undo that only shortens a leak | Open. By reading, the judge errs |
| W413 133000102 | An old deny is listed apart, as documented. The judge allows that only if no newer fault hides it | [The judge erred](W1082-five-errors-of-the-judge.md) |
