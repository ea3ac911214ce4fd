# N78: a gateway that answered no ARP was a complete `no_fault`

**Found by** a model reading the kernel's listing, and as N84 by one testing real FRR routers.

**How it showed.** After `arp_ignore=8` on a rack's interface, a server that had to ask for its gateway lost everything. The probe's host still knew it, for up to a minute. `arp off` does the same, and so does turning off forwarding on a second interface into the rack.

**Cause.** The first was not listed. The others were listed and not read.

**Fix.** `RackInterfaces` makes all three selective, on an interface that has a route into one of the switch's racks.

**Tests.** `KernelListingTest.aSettingThatStopsOtherHostsIsSelectiveOnARacksInterface`.

**Cost.** One more `grep` in each listing.
