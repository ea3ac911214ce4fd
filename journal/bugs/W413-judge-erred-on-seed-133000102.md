# W413: the judge refused an old deny that was listed apart

**Found by** a model running generated incidents. A right answer about seed 133000102 was graded wrong.

**Cause, fix and cost** are in [W1082](W1082-errors-of-the-judge.md). The product did not change.

**Test.** `HardMomentsTest`.
