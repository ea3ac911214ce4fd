# W7158: a Java source that is behind at its start gives a complete "no fault"

**Found by** a model that tried to break the writers' fixes. 0.2.0 does not have it.

**How it shows.** A source reports its counts 6 s late, and says so with `countsWatermark`. All its packets are lost silently. Until its first count, a window is a complete `no_fault`, and then a complete loss.

**Cause.** Since [W6453](W6453-device-without-counts-invented-a-loss.md), a device without `countFrom` reads as one that never counts until its first count.

**Open.** `countFrom` at the start avoids it. The fix that is left to try is to take a `countsWatermark` as that declaration for all of its agent's devices. The simulator's apps would then have counts streams again, so its tests must be run.

**Test.** `HandedOverTest.aDeviceWhoseWatermarkIsBehindBeforeItsFirstCountIsLagging`, which is expected to fail.
