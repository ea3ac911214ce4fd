# N57: a port that left its bridge and was shut went unseen

**Found by** a model testing the fixes on real networks.

**How it showed.** After `nomaster down`, or with an address on the port, its server got nothing, and the answer was a complete `no_fault`.

**Cause.** [N48](N48-port-taken-off-the-bridge.md)'s memory counted a port only once it no longer existed.

**Fix.** Any port that was on a rack's bridge and no longer is counts, whatever became of it. One that is renamed is known by its index.

**Test.** `KernelListingTest.aPortThatHasLeftARacksBridgeIsSelectiveUntilItIsBack`, which failed before.

**Cost.** A port that is given another job leaves `no_fault` incomplete until the adapter begins again.
