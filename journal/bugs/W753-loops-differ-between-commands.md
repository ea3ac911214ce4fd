# W753: `losses` leaves out a loop's switch, and a port's loop is never `observed`

Found by a model testing the answers and lists.

**Cause.** All loops are one site with no device. `losses` took its places from that site's first branch, and `RecordedDrops` had no device to read packets from.

**Fix.** The list has every branch's switches. Packets are read from each switch that counted the loop's drops.

**Test.** `ListedLossTest.aLoopIsAtAllItsSwitches` and `andIsObservedForThePortOfItsPackets`. **Cost.** Those reads, where a loop's counter must be divided.
