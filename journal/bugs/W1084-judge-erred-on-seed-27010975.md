# W1084: the judge dated the whole pair's loss, and not one class's

**Found by** a model running generated incidents. A right answer about seed 27010975 was graded wrong.

**Cause, fix and cost** are in [W1082](W1082-errors-of-the-judge.md). The product did not change.

**Test.** `HardMomentsTest`.
