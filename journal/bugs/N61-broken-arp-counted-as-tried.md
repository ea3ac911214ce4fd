# N61: a change that had broken ARP counted as tried when it was made again

**Found by** a model testing the fixes on real networks.

**How it showed.** ARP's flows were removed for 63 s, put back and removed again. Every ping was lost, and the answer was a complete `no_fault`.

**Cause.** A state counted as tried once it had stood for a minute, whatever became of the probes.

**Fix.** An earlier stretch counts only if a probe arrived in it after the hosts had had to ask.

**Test.** `BlindSpotsTest.aChangeUnderWhichTheProbesWereLostIsNotTriedWhenItIsMadeAgain`, which failed before.

**Cost.** Two more reads of counts for such a stretch.
