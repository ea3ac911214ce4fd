# N7057: "no fault" after a link-local gateway had gone

**Found by** a model testing the adapters on FRR.

**How it showed.** `fe80::1` was taken off a leaf. The probe's host still knew it, and another server lost every ping.

**Cause.** `FormerGateways` remembered only addresses inside a rack's prefix, and an IPv6 gateway is usually link-local.

**Fix.** It also remembers the link-local addresses of the interfaces into IPv6 racks.

**Test.** `KernelListingTest.soIsALinkLocalOneOnARacksInterface`.

**Cost.** Answers are incomplete for a minute after any such address goes.
