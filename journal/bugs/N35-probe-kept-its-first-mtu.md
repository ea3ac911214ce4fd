# N35: a probe kept the MTU that its host had at its start

**Found by** a model making new faults on real routers.

**How it showed.** Hosts went to 9,000 and the uplinks were forgotten: every full-sized ping was lost, and the answer was a complete `no_fault`. Hosts that went down to 1,450 on a sound fabric gave a complete, observed loss of a third.

**Cause.** The MTU was read once, and a probe that the host refused for its size counted as lost.

**Fix.** It is read every second, and after each refusal. A probe that was made for the earlier MTU is not counted. `--mtu` is now an upper limit.

**Test.** `ProbeMtuTest.theLargestProbeFollowsTheInterfaceUpToTheGivenMtu`. It needs the new method, so only the finder's script, on real FRR, was seen to fail before. That passes in both directions.

**Cost.** One look at the interfaces a second.
