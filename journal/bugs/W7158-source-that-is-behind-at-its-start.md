# W7158: a Java source that is behind at its start gives a complete "no fault"

**Found by** a model that tried to break the writers' fixes. 0.2.0 does not have it.

**How it shows.** A source reports its counts 6 s late, and says so with `countsWatermark`. All its packets are lost silently. Until its first count, a window is a complete `no_fault`, and then a complete loss.

**Cause.** Since [W6453](W6453-device-without-counts-invented-a-loss.md), a device without `countFrom` reads as one that never counts until its first count.

**Fix.** A `countsWatermark` says that all of its agent's devices count, as in 0.2.0. The part of the wait to open them that the watermark has passed is a gap.

**Not chosen.** Holding the marks of changes at the watermark until a first count would make every controller on that agent lag. A gap for a late first count would mend only the second answer.

**Cost.** A switch that does not count needs an agent without a watermark, or W6453 shows.

**Wrong guess.** The whole wait was first made a gap. A probe holds its watermark and counts what waited in its sockets, so `lab frr` never got its complete "no fault".

**Test.** `HandedOverTest.aDeviceWhoseWatermarkIsBehindBeforeItsFirstCountIsLagging`.
