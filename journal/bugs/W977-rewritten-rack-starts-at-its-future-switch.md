# W977: a rack that is being written back is traced from its future switch

**Found by** a model testing answers across changes of the inventory. [Racks over time](../decisions/racks-over-time.md) caused it, and no release had it.

**How it showed.** A rack was out of the inventory for 2 s. A deny on the switch that it later moved to was blamed for those 2 s.

**Cause.** The listing bridged the removal, but the trace read the `rack` table, found it empty, and fell back on the last switch.

**Fix.** The trace's table is made of the listing's own moves, so the two cannot disagree.

**Test.** `InventoryChangesTest.aRackThatIsBeingWrittenBackStaysOnTheSwitchThatItHad`, which failed before.

**Cost.** It saves a read. A trace no longer sees a further move just after the window's end, as it never saw a first one. Ignoring the table's removals was considered, but fails for a read that begins during one.
