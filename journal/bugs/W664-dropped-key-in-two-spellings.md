# W664: one dropped key in two spellings was restated in the wrong order

**Found by** a model testing the agent and the clients.

**How it showed.** Insert, delete in another spelling, insert: `tuples` was complete and empty.

**Cause.** Dropped changes were kept by the key as it was spelt, each in its first position.

**Fix.** `DroppedChanges` keeps them by the stored key, in the order of their last change.

**Test.** `LedgerTest.aDroppedKeyIsOneKey*`.

**Cost.** A dropped change is encoded twice more.
