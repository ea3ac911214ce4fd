# N58: a permanent bridge entry went unseen

**Found by** a model testing the fixes on real networks.

**How it showed.** `bridge fdb replace` sent a server's frames to another port, and the answer was a complete `no_fault`.

**Cause.** Only `static` entries were taken.

**Fix.** Permanent and externally learned ones are too, but for the addresses of the switch's own interfaces.

**Test.** Two rows of `KernelListingTest.anythingElseIsSelective`, which failed before, and `aBridgesOwnAndLearnedAddressesAreNotSelective`.

**Cost.** A bridge under EVPN is incomplete, as it was by its neighbours.
