# W411: the judge took a shorter leak for the real one

**Found by** a model running generated incidents. A right answer about seed 133000041 was graded wrong.

**Cause, fix and cost** are in [W1082](W1082-errors-of-the-judge.md). The product did not change.

**Test.** `HardMomentsTest`.
