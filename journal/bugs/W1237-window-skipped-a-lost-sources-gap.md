# W1237: a window moved past the gap of a switch that a backup lacked

**Found by** a model testing restores.

**How it showed.** A source switch was added after the backup, had an outage, and returned after the restore. `why` gave a complete `no_fault`, from the return on.

**Cause.** `Coverage.began()` is the first incarnation at hand. It was taken for the device's beginning, though a gap lay before it.

**Fix.** `Beginnings` has the rule: a first record is a beginning only if no gap lies before it. It decides where the windows of `why`, `packets`, `changes` and `losses` start, from when a pair is traced, and what the first state is.
A rack that first shows after a gap of the inventory is traced from where its switch has a gap too. The inventory's gap alone would give a past to every rack that is added with a restart.

**Wrong guess.** That the window was all. An outage of such a source was still `never_worked`, since all that came before its return passed for the first state.

**Test.** `LostBeginningsTest`; 8 of its 11 cases failed before.

**Cost.** One read of a switch's coverage, for a rack that was first listed in a restatement. A source that is really new, and has such a gap, makes windows that reach into it incomplete, as a destination did.
