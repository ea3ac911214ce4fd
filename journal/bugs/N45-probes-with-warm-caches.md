# N45: an ARP fault was `no_fault` while the probes' hosts still knew their neighbours

**Found by** a model making new faults on real switches.

**How it showed.** A spine's ARP flows were removed, or a rack's port was set to `no-flood`. Servers that had not talked lately lost every ping, and the answer was a complete `no_fault`. The real cases had hidden it, by flushing all neighbours.

**Cause.** A probe tries ARP only when its host's cache runs out, and then without a broadcast.

**Fix.** A change to a flow that takes ARP counts as tried only once it has stood for a minute, or if no probes were being sent before it (`NeighbourCaches`). No wait would show `no-flood`, so the adapter reads it, over OpenFlow 1.0, and
records it as selective while ARP may be flooded.

CI then failed by chance: in the lab, a fault was repaired within a minute of an earlier one that had changed such a flow and put it back. Now a state that the probes have tried before, within 15 minutes, needs no
new trial (`aChangeThatPutsBackWhatTheProbesHadTriedNeedsNoNewTrial`, written with the fix).

**Tests.** `BlindSpotsTest.probesSpeakForAChangeToArpOnlyOnceTheirHostsHaveHadToAskAgain` and the two after it, and `OriginsTest.aPortThatFloodsNothingIsSelectiveWhileArpMayBeFlooded`.

**Cost.** A healthy pair is incomplete for a minute after such a flow changes, or is first recorded beside running probes. `no-flood` beside `NORMAL` leaves it incomplete for good. A third connection to each bridge.

**Not taken.** A probe that flushed its host's neighbours would try ARP all the time, and would need root. The minute is Linux's default, and a host that is set to keep neighbours longer is not known.
