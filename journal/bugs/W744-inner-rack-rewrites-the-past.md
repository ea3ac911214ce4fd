# W744: adding or removing an inner rack rewrote the outer rack's past

**Found by** a model testing answers and lists.

**How it showed.** A fenced rack left the inventory, and its outage became one of the outside, `0.0.0.0/0`.

**Cause.** The racks at the window's end decided whose an address was, all through the window.

**Fix.** `AddressTenure` gives the outer rack one flow class for the addresses that it has throughout, and one for each prefix that it has for a time. See [the decision](../decisions/racks-over-time.md).

**Test.** `InventoryChangesTest.theOutageOfARackThatHasLeftWasNotTheOutsides` and the next two.

**Cost.** Each such prefix weighs as much as any other in a predicted share, and counts towards the 64 pairs of prefixes.

**What failed.** A prefix that joined during an outage of the whole rack became the newest outage, and hid the real beginning. `Choice.onlyJoin` now keeps them together.
