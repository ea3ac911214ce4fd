# N33: the time before the first probe counts as probed

**Found by** a model fixing N24. **Still open**, and no fix has been tried.

**How it shows.** The probes begin 20 s into a window, and the answer is a complete `no_fault` for all of it.

**Cause.** Seconds without a probe are looked for only after the probes began. Both labs wait for `no_fault` just after starting theirs, so a fix must move their windows too.

**Test.** `BlindSpotsTest.probesDoNotSpeakForTimeBeforeTheFirstWasSent`, which is expected to fail.
