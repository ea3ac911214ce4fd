# W751: an address's time in another rack was left out without a word

**Found by** a model testing answers and lists.

**How it showed.** `why 1 10.0.2.9` was a complete `no_fault` over a counted outage, because the subnet had since been given to another rack.

**Cause.** `RackEnds` keeps the rack that had the address last, and the window still claimed all the time.

**Fix.** The window begins when the address was last handed over. Counts and packets are kept by pair of racks, and an answer is about one pair. An earlier `--until` asks about the other.

**Test.** `InventoryChangesTest.theWindowOfAnAddressBeginsWhenItsRackGotIt` and `alsoIfItWasTheOutsidesBefore`.

**Cost.** It takes two questions to see both sides of the handover.
