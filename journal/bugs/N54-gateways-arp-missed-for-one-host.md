# N54: a flow for a gateway's ARP was missed in a question about one host

**Found by** a model testing the adapters, by reading.

**How it showed.** A flow dropped the ARP for one address of a rack. A question about another host of that rack got a complete `no_fault`, although that address may be its gateway.

**Cause.** A selective entry counted only if its prefix overlapped the addresses that were asked about.

**Fix.** One that takes ARP or neighbour discovery counts for the whole rack, since no record says which address is the gateway.

**Test.** `BlindSpotsTest.aSelectiveEntryForOneHostsArpCountsForItsWholeRackWhoseGatewayItMayBe`, which failed before. It was not made on real switches.

**Cost.** Beside such a flow, a healthy host of the same rack is incomplete, as the rack already was.
