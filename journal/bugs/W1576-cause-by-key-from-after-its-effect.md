# W1576: with true clocks, `explain` gave a cause by key from after its effect

**Found by** a model checking the promises at 1b630578. 8d13d32 has it too.

**How it showed.** An entry was derived twice in a second, with other values and the same single citation by key. The key was edited 2 s later. A complete `explain` gave that edit as the second version's cause.
It takes a writer that leaves an input uncited, such as a timer.

**Cause.** `NearbyEdits.inOrder` gives each change that only the key explains an edit of its own, since clocks may be 3 s apart. That leaves only the later edit.

**Options.**

| Rule | Result |
|---|---|
| Doubt a later edit only if the writer has just acted with no edit to prompt it | No test turned incomplete, but a single rewrite just before an edit was still put down to it. Built, and deleted again |
| Keep the clocks' version as a rival of any later edit, unless the values rule it out | Chosen. Three cases of `SkewedClocksTest` turn incomplete, and a fourth for [W9035](W9035-edit-pins-what-was-chosen.md) |

Those three have the records of the wrong answer, from a writer that cites all its inputs and whose clock is slow. No rule can tell them apart. They still name the edit, with the older version as `possible`.

**Tests.** `SkewedClocksTest.norIfItDoesSoOnlyOnce` and `norDoesOrderSettleItIfTheWriterHasJustActedWithoutAnEdit`. Both failed before.

**Cost.** A writer that cites by key, and whose clock is behind the key's by more than it takes to react, gets incomplete answers unless it copies the edited value. Citing by id avoids that.
