# N42: a replaced adapter took its switches back

**Found by** a model making new faults on real switches.

**How it showed.** A second `adapter openflow` had taken over, and the first one's process lived on. At the next edit of the inventory both began again, and raced for each device.

**Cause.** Only each device's loop knew that it had been superseded, and an edit starts new loops.

**Fix.** An adapter or probe that has lost any device to another does not begin again. At that edit it says so and stops, so that a device which only it had lags, and is not recorded by an outdated inventory.

**Test.** `InventoryFileTest.anAdapterThatWasReplacedDoesNotBeginAgain` and `AdapterLoopTest.anAdapterKnowsThatAnotherHasTakenItsDevice`. They need the new methods, so only the finder's script was seen to fail before.

**Cost.** None.
