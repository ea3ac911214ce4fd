# W1057: an address had no fault while its rack was unlisted

**Found by** a model testing answers across changes of the inventory. The fix of W982 caused it.

**How it showed.** A rack was unlisted from second 10 to 30, and denied from 15 to 25. A question about its address gave a complete `no_fault` for 2 to 45.

**Cause.** The unlisted time was inside the window, but not traced.

**Fix.** For an address, two listings are one if the rack's switch had the prefix attached between them. If it had not, an outer rack really had the address, and the window begins after that.

**Test.** `InventoryChangesTest.anAddressIsTracedWhileItsRackIsUnlisted` and `anAddressThatLeftItsSwitchMeanwhileWasTheOutsides`.

**Cost.** One read for each break. The packets of that time were counted for another pair, so only the tables speak for it.
