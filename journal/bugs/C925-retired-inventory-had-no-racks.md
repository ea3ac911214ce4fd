# C925: with the inventory retired, questions failed as bad input

**Found by** a model testing the operator's tools. After `device retire inventory`, `why` about later time exited 2, "the inventory lists no rack", where it had been incomplete.

**Cause.** The retirement's incarnation has no racks, and an open gap. The look-up took "unknown" for "none".

**The fix.** `Scope` answers incomplete, and names the inventory's gap. `RackNames` looks a switch's name up just before that gap, so that such a question gets the same answer. It costs a read where a name is not found.

**Tests.** `InventoryChangesTest` and `RackNamesTest`.
