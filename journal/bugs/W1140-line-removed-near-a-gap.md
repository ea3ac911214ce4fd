# W1140: a line that was removed near a gap keeps the blame

**Found by** a model testing the fixes of gaps. It is what W906's fix left.

**Cause.** `UnheardTime.mayHaveBeenReplaced` saw only records dated inside the switch's gap. It did not ask whether the cause's own device had a gap, or whether the cause still held when the gap ended.

**Fix.** The span of edits that count begins 5 s before the gap, the time that a change may take to act, and ends with any gap of the cause's device that overlaps it. Across such a gap the table is compared at both ends, since a writer that
comes back only leaves out what went. A cause that no longer holds at the span's end is in doubt however early it went.

**Not taken.** Doubting every removal whose cause's device was unheard too. After a restart of everything no missing route would have had a cause. So two edits that cancel out while both devices are unheard still leave the blame with the line that is in force.

**Tests.** The three after `orIfItsCauseWasUndoneThereAndSomethingElseKeepsTheEntryAway` in `UnheardSwitchesTest`.

**Cost.** Three reads by key for each cause of a removal that a gap followed, and two of its whole table if its device had a gap too.
