# W30: a switch that began to record late had an outage

**Found by** a model testing on-call work.

**How it showed.** In a staged rollout of agents, `losses` listed every pair, and a real outage got a false beginning and share. Later code hid the outage as start-up, and gave a complete `no_fault` for time that nobody had recorded.

**Cause.** The time before a device's first record was taken as known, with empty tables.

**Fix.** Packets that reach such a switch are neither lost nor delivered, and the switch is `unrecorded` (`Coverage.unseenDuring`). So are its counts. A loss that is followed back into that time has no known beginning.
Switches never begin at the same instant, so a window that reaches back to the source's first record starts with the last of them, and says so.

**Test.** `UnknownTimeTest.aSwitchIsUnknownBeforeItsFirstRecord` and `aRealOutageMeanwhileKeepsItsOwnBeginning`.

**Cost.** Answers about that time are incomplete.
