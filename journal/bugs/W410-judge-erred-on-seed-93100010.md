# W410: the judge's rerun lost two writes that cancelled each other

**Found by** a model running generated incidents. A right answer about seed 93100010 was graded wrong.

**Cause, fix and cost** are in [W1082](W1082-errors-of-the-judge.md). The product did not change.

**Test.** `HardMomentsTest`.
