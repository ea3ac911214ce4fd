# N59: a mistyped gateway was `no_fault` while the probe's host knew the old one

**Found by** a model testing the fixes on real networks.

**How it showed.** A rack's gateway address was edited. A server that had to ask for it lost every ping, and the answer was a complete `no_fault`.

**Cause.** Any one address of the switch's own in a rack passed for the gateway.

**Fix.** An address in a rack that has gone is selective for a minute (`FormerGateways`), by when the probes' hosts have had to ask. Recording the gateway as a part of ARP's way would also outlive a restart of the adapter, but would leave a minute incomplete after each first listing beside running probes.

**Test.** `KernelListingTest.aGatewayThatHasGoneIsSelectiveWhileHostsMayStillKnowIt`, written with the fix. Only the finder's script was seen to fail.

**Cost.** A window that holds such a minute is incomplete. An adapter that begins within it does not know of the change.
