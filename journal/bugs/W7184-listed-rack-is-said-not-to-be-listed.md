# W7184: a listed rack was refused as not listed

**Found by** a model testing the fixes to `why`, before they were released.

**How it showed.** One rack was first listed after the window. The other was listed in the window and today, but not at that moment. The question was refused as naming no rack, where its answer should be incomplete.

**Cause.** W6354's fix read both racks at the later of their first listings.

**Fix.** They are read from the earlier of the two to the later.

**Test.** `InventoryChangesTest.aRackThatWasUnlistedWhenTheOtherWasFirstListedIsNotRefused`.
