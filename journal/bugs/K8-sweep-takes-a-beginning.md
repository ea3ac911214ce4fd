# K8: a complete answer for a stated window changes after a sweep

**Found by** a model reading the manual, and then shown by the random histories of `SweptDiagnosesTest`.

**How it showed.** In 9 of 60 histories an `unexplained` loss was complete with its `began` and trigger, and after a sweep complete without them. No other complete answer changed.

**Cause.** `Why.workingFlowHasExpired` judges by the causes' times, and such a loss has no causes.

**Fix.** With no cause it goes by the times of the proof's records.

**Tests.** `SweptDiagnosesTest.norDoesAnUnexplainedLossLoseItsBeginning`.

**Cost.** Those repeats are incomplete (`expired`).
