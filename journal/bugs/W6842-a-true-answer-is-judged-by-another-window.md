# W6842: the judge graded a true answer by another window

**Found by** a model pausing the simulator before and amid a rollout. Answers that named just the switches that had the change were graded wrong: a share of 0.375 for 0.5, "not over", or `no_fault`.

**Cause.** A scripted question was judged by the window that was asked, though an answer may end a little earlier and say so. And a step counted as late only if it had begun late, not if it was held up afterwards.

**Fix.** If one of its steps was late, a scripted question is judged by the window that the answer states, provided that this window is allowed. A step knows when it was due to end.

**Tests.** `TallyTest.aLateStepMayLieInTheEndThatAnAnswerLeavesOut` and `aStepMayBeHeldUpAfterItHasBegun`, each with cases that must stay wrong.
