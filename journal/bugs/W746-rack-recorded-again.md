# W746: recording a rack again cut off its past

**Found by** a model testing answers and lists.

**How it showed.** After a rack got a new `owner`, a deny whose clients had given up was a complete `no_fault`. Other outages were dated from the rewrite, with no trigger.

**Cause.** `rack` was read only over the window, and the live record's time was taken for the listing's beginning. Nothing is followed back past that.

**Fix.** `RackListings` dates a listing from the 33 days that it already read. A removal that is written back within 3 s is no break. See [the decision](../decisions/racks-over-time.md).

**Test.** `InventoryChangesTest.aRackThatIsRecordedAgainKeepsTheDropsOfClientsThatGaveUp` and the next; `NeutralChangesTest`.

**Cost.** No further read.
