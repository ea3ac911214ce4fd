# N40: a rule that stopped IPv6 neighbour discovery was left out

**Found by** a model making new faults on real routers.

**How it showed.** An input chain dropped some servers' packets to the router, and with them their neighbour advertisements. All pings to them were lost, and the answer was a complete `no_fault`.

**Cause.** The chains for the switch's own packets were left out. That holds for IPv4, whose ARP has hooks of its own.

**Fix.** On a switch with an IPv6 rack, their rules are selective for IPv6 packets, unless they test a field of IPv4, ICMP, TCP or UDP.

**Test.** `KernelListingTest.theSwitchsOwnChainsCountWhereTheyCouldStopTheNeighbourDiscoveryOfItsRacks`, which failed before.

**Cost.** With IPv6 racks, an input policy of `drop` makes `no_fault` incomplete until it is named with `--harmless`, even if an earlier rule accepts neighbour discovery.
