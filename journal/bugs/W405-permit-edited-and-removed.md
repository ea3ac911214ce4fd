# W405: the removal of a permit that was already edited away was a cause

**Found by** a model, with random filters.

**How it showed.** A permit was edited to another port, and later removed. The answer named the removal too, or only the default deny.

**Cause.** A replay must undo the removal to get back past the edit. `IdleEdits` knew that only of edits, and `WhatBeganIt` wanted progress from each single undo.

**Fix.** A removal can be idle too, and several undos of one line are one step. Seed 12002108 was [W302](W302-discard-of-idle-ports.md).

**Test.** `RandomFiltersTest.theRemovalOfAPermitThatWasAlreadyEditedAwayIsNoCause`.

**Cost.** A few more replays for such a line.
