# W982: a relisted rack cuts the window of an address

**Found by** a model testing answers across changes of the inventory. [Racks over time](../decisions/racks-over-time.md) caused it, and no release had it.

**How it showed.** A rack inside the outside was unlisted for 5 s. A question about one of its addresses began after that, and missed an earlier outage.

**Cause.** The outer rack's 5 s were taken for a handover.

**Fix.** An outer rack that had the address only after an earlier listing of the same rack hands nothing over.

**Test.** `InventoryChangesTest.butNotAgainWhenItsRackWasUnlistedForAWhile`, which failed before.

**Cost.** The unlisted time is inside the window but not traced, as in a question by the rack's number.
