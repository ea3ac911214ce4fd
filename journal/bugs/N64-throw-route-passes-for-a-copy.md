# N64: a `throw` or on-link route passed for the copy of a recorded one

**Found by** a model testing the fixes on real networks.

**How it showed.** Beside a static route, the kernel got one of these for the same prefix. Every ping was lost, and the answer was a complete `no_fault`.

**Cause.** [N52](N52-kernel-route-excused-by-its-prefix.md) knew three types of route that lead nowhere, and went by the port alone.

**Fix.** Every type but the plain one leads nowhere, and a route without a next hop leads to no neighbour.

**Test.** Two rows of `KernelListingTest.aRouteSaysWhereItLeads`, which failed before.

**Cost.** None.
