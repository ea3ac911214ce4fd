# L29: a suspended node answered from the past, and two nodes followed the slower clock

**Found by** a model testing the core.

**How it showed.** A node whose machine was suspended answered from 18 s ago, as complete. In a cluster of two, one clock that was an hour behind took the time back.

**Cause.** The node stepped only after 5 s and served meanwhile. Of two middle clocks, the slower always counted.

**Fix.** `ClockCheck` asks a peer before an answer about now is sent, and the node steps at once to what most have reached. When the two middle clocks disagree, the faster counts if the cluster's time is already with it: at a start by the time in the disk's note or its marks, and later by its own or a peer's. So one wrong clock of two moves nothing, in either direction.

**Tests.** `ClockFaultTest`, `MajorityTest.oneWrongClockOfTwoMovesNothing`.

**Cost.** A ping beside each question about now, and one field in the disk's note. Two nodes that were down for longer than one clock is behind cannot know, and take the slower.
