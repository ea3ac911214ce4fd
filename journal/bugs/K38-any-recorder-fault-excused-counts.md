# K38: any recorder fault excused missing counts

**Found by** a model reading the history of the tests. [A second one](../runs/review-of-weakened-tests.md) gave the lines, and its review lists what is still weak.

**Cause.** f1024a66 took every recorder fault as a gap of any length, which excused missing counts and a null `began`.

**The fix.** Only a fault that hits agents, or is beyond the promise, is a gap. `JudgeTest.aKilledRecorderExcusesNoMissingBeginning` checks it. The counts that a gap excuses end 2 s after it.

**Tried and not kept: `Scorer`.** With `isShare` holding every observed partial share to the count, `ScorerTest`, `TrickyScenariosTest` and `VirtualRunTest` pass. But `Scorer` also judges runs in real time and allows for no gap, so it might fail by chance there, and none was run. The factor by port was not tried.
