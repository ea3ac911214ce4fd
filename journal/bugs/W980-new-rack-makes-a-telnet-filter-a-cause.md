# W980: a new rack makes an unused filter a cause

**Found by** a model testing answers across changes of the inventory. [Racks over time](../decisions/racks-over-time.md) caused it, and no release had it.

**How it showed.** A rack was listed 2 s after a deny of telnet to the outside, and the deny became a complete `cause`.

**Cause.** The new rack's addresses are a flow class of their own while they are the outside's. Their outage was too short to show silence.

**Fix.** Where the counts lack nothing and leave the use of a routine filter open, it is unused if the same entries shut other addresses of the pair all that time and longer, and are unused there.

**Test.** `InventoryChangesTest.aFilterIsJudgedByItsDropsThoughANewRackSoonTakesSomeOfItsAddresses`, which failed before.

**Cost.** A pass over the window's outages for each such class. A filter that dropped packets stays a cause.
