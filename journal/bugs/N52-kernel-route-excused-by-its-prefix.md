# N52: a kernel's route was excused by its prefix alone

**Found by** a model testing the adapters, by reading.

**How it showed.** The recorded table led a part of a rack the probes' way, and the kernel had a route for the same prefix that zebra did not report, such as a blackhole under BGP's name. Those servers got nothing, and the answer was a complete `no_fault`.

**Cause.** A plain kernel route was taken for the copy of any recorded route with its prefix.

**Fix.** The kernel's entry says where it leads (`leads_to`), and is a copy only if the recorded route leads there too (`KernelRoutes`). Neighbours are known by the inventory's ports. Where those are not the routed interfaces, only discarding is told from forwarding. An entry that was stored without the field is judged as before.

**Tests.** `BlindSpotsTest.aKernelsRouteIsNoCopyIfItLeadsElsewhere`, which failed before, `KernelListingTest.aRouteSaysWhereItLeads` and real case 92.

**Cost.** One more read for such a route, and one more optional field.
