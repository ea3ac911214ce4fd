# N7058: a server's address on the switch passed for the gateway

**Found by** a model testing the adapters on FRR.

**How it showed.** A leaf with the gateway .254 was also given .25, and took that server's packets. `why` about that host was a complete `no_fault`.

**Cause.** The first of a switch's addresses in a rack counted as its gateway, and the listing is in numerical order.

**Fix.** The gateway is the address that has been there longest, or else the primary one. If neither decides, all are selective.

**Test.** `KernelListingTest.aLowerAddressThanTheGatewaysMayBeAServers`.

**Cost.** A switch with several addresses in one rack may need `--harmless` for another of them than before, and with IPv6 for all.
