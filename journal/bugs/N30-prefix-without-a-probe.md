# A prefix without a probe was taken as probed

**Found by** a model testing the clients and adapters.

**How it showed.** An ARP fault for all of a rack's second prefix was a complete `no_fault`.

**Cause.** The first prefix's probes stood for it, since they left by the same port.

**Fix.** Each pair of prefixes needs probes of its own, since a subnet has its own gateway and ARP.

**Tests.** `BlindSpotsTest.aPrefixWithoutAProbeIsNotProbed`.

**Cost.** A healthy rack is incomplete until each of its prefixes has a probe address.

**The repro** no longer sets up. It first waits for a complete `no_fault` on the rack with the unprobed prefix, which is now incomplete.
