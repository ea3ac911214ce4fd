# W1142: `losses` omits a loss in a dying switch's last second

**Found by** a model testing the fixes of lists. 1c5b57d has it too.

**Cause,** by reading. Over 50 racks, `AllPairs.mayHaveARun` judges an undercounted pair by its own rows, in which the lost counts and the loss cancel.

**Not tried,** for lack of time.

**Test.** Its script in checks/known-bugs.
