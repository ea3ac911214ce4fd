# W136: a new allow-list's loss went on after its forgotten permit came

**Found by** a model testing the answers.

**How it showed.** A default deny was added in the window, and the permit that had been forgotten followed. Every packet then arrived, but the loss had no end.

**Cause.** Unused ports were set apart only within standing loss, which is older than the window.

**Fix.** If all that is lost at the window's end is on unused ports, it is set apart, however long it has been lost.

**Tests.** `MixedFiltersTest.aNewListsLossEndsWithItsForgottenPermit`, seen to fail without the fix.

**Cost.** One more pass over the counts when only some ports are denied.
