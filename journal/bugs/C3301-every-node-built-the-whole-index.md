# C3301: after a fast first load, every node built the whole index by itself

**Found by** a profile of oncall at half load. The five nodes spent 260 core-seconds on it, and were not done until second 130 of the run. Questions read the racks' tables from the store meanwhile.

**Cause.** The feed had missed the devices' first state. A node asked a device's home for a snapshot only once, before the home had the device either, and then read the store. That also gave way at a delay of 120 ms.

**Fix.** Only the home reads the store, at any delay. The others ask it once a second. They read a device themselves if a question has needed it, or after a minute.

**Test.** `FeedTest.aDeviceThatEveryIndexLacksIsReadFromTheStoreByItsHomeAlone`.
