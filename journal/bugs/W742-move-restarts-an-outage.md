# W742: a rack's move restarted its outage

**Found by** a model testing answers and lists.

**How it showed.** From a window that began after the move, `began` was the move and `trigger` null.

**Cause.** A move ended one flow class and began another, and a loss is followed back only within one.

**Fix.** A moved rack is one flow class. The trace reads its `rack` tuple as a table, as it does attachments. See [the decision](../decisions/racks-over-time.md).

**Test.** `InventoryChangesTest.anOutageIsFollowedBackAcrossAMove`, `aMoveToASwitchThatDeniesBeginsAnOutage` and `aMoveAwayFromOneEndsIt`.

**Cost.** One more read for each trace of a source that moved in the last 33 days.

**What failed.** At first the move changed no trace. `TableTimeline` passes over new values of relations that no rule reads.
