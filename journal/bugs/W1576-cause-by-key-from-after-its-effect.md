# W1576: with true clocks, `explain` gives a cause by key from after its effect (open)

**Found by** a model checking the promises after the last fixes, at 1b630578. 8d13d32 has it too.

**How it showed.** An entry was derived twice in a second, with other values and the same single citation by key. The key was edited 2 s later. A complete `explain` gave that edit as the second version's cause.
It takes a writer that leaves an input uncited, such as a timer. `why` was not tried.

**Cause.** `NearbyEdits.inOrder` gives each change that only the key explains an edit of its own, since clocks may be 3 s apart. That leaves only the later edit.

**Tried and undone.** Keeping the clocks' version as a rival whenever order alone chooses a later edit. Three of 102 nearby test cases then failed, all in `SkewedClocksTest`, as incomplete.
Their histories have the same shape, from a writer that cites all its inputs and whose clock is slow. So the choice is between this wrong answer, for a writer that omits a cause, and incomplete ones for sound writers.

**Test.** Its script in checks/known-bugs is expected to fail.
