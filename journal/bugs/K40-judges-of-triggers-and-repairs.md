# K40: the judges let a missing trigger and a blamed repair pass

**Found by** a model reading the history of the tests. [A second one](../runs/review-of-weakened-tests.md) gave the lines, and its review lists what is still weak.

**The trigger.** `PairTruth` allowed every change of the latest step in `impact`, and never demanded the trigger. It now allows only the changes that began the stage, and demands the one whose making began the loss of some headers. `LossListsTest` passes.

**The repair.** `CauseCheck` let a cause's repair be named as a cause if the loss outlasted it, against P129. That allowance is gone, and `HardMomentsTest` passes.

No test spoils an answer in either way to see the judge notice.
