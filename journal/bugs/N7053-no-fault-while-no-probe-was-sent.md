# N7053: "no fault" for seconds in which no probe was sent

**Found by** a model testing Open vSwitch with probes.

**How it showed.** The sending probe was paused while both paths lost large packets. A window that ended up to 3 s into the pause was a complete `no_fault`.

**Cause.** A pause was noticed only when a later second of the window had probes.

**Fix.** The window's end counts as such a second, once the counts have reached it. A pause of one second or less still passes, as it does anywhere.

**Test.** `BlindSpotsTest.probesSayNothingOfAPauseInWhichTheWindowEnds`.
