# K28: with clones and a lost disk, a device awaits an operator

**Found by** a model reading the manual's caveats.

**How it showed.** a holds one clone's X, b the other's Y, and c returns empty. The device stands still, and its shard does not move.

**Cause.** The wait is the price of a right answer. In one history c coordinated X, and acknowledged it with a's vote. In the other it did so for Y with b's. Its confirmation was lost, and then its disk.
a and b hold the same in both, and the clone that was told may have ended. So whichever version a rule drops was acknowledged in one.
`RivalsWithoutOneNodeTest.eitherCloneMayHaveBeenAcknowledged*` runs both. Only [another way to acknowledge](C13-rival-writers-stall.md#clones-still-wait) avoids the state.

**What was done.** `status` names the device, and says to stop one clone and choose. `orHasTheOperatorChoose*` follows that advice to the end. `evenIfTheThirdNodeReturnsWithAnEmptyDisk` stays an expected failure.
