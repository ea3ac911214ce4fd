# N7053: "no fault" for a window that ended while no probe was sent

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** The probe was paused, large packets were lost meanwhile, and the window ended inside the pause.

**Cause.** `ProbeReach.pause` saw a pause only when probes followed it within the window.

**Fix.** It also looks at the window's end, where the counts are known.

**Tests.** `BlindSpotsTest.norForTheEndOfAWindowThatLiesInSuchATime` and `probesSayNothingOfAPauseInWhichTheWindowEnds`.

**Cost.** None.
