# L02: one recorder's frozen or stepped clock stopped devices

**Found by** a model reviewing release 0.1.0.

**How it showed.** A recorder that was frozen for 2 s stopped devices for good and dropped their records, in 20 of 20 runs. A step of all wall clocks did it in 7 of 20.

**Cause.** `BatchCheck` refused a time that was ahead for good, by its own clock, and the agent acted on one node's word.

**Fix.** A time that is ahead is only ever "busy" for an agent, and a device stops only on two nodes' word: see [one-nodes-view.md](../decisions/one-nodes-view.md). The seeded simulation froze one machine at a time, and stepped one clock or all.
It now has a mode in which any subset freezes together, or has its wall clocks stepped by up to 8 s either way, alike or not, on top of the other faults.

**Test.** `ClockFaultTest`, `SenderTest#oneNodesRefusalStopsNothing` and `SimulationTest#anyNumberOfClocksMayFreezeOrStep`. With most clocks wrong no time is the right one, so that mode checks the records throughout, and the clocks once the faults are over.

**Cost.** An agent that is started at a time in the future waits, and logs why, where it used to fail.
