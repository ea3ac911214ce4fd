# W1140: a line that was removed near a gap keeps the blame

**Found by** a model testing the fixes of gaps. It is what W906's fix left.

**Cause,** by reading. `UnheardTime.mayHaveBeenReplaced` sees only records dated inside the switch's gap. It does not ask whether the cause's own device had a gap, or whether the cause still holds when the gap ends.

**Not tried,** for lack of time.

**Test.** Its script in checks/known-bugs.
