# C979: new racks make a question about the outside too large

**Found by** a model testing answers across changes of the inventory. [Racks over time](../decisions/racks-over-time.md) caused it, and no release had it.

**How it showed.** After 66 subnets were listed in the window, `why` to the outside was `too_large`.

**Cause.** The limit of 64 pairs of prefixes was applied to flow classes, and each inner rack that comes or goes makes one.

**Fix.** The limit counts pairs of listed prefixes, as the manual says.

**Test.** `InventoryChangesTest.racksThatComeInsideItAreNotCountedAsItsPrefixes`, which failed before.

**Cost.** Each such rack is still traced by itself, so the work grows with their number, and only a question's general limits bound it.
