# N1035: a route without carrier passes for its backup

**Found by** a model testing the adapters on real FRR routers.

**How it showed.** A complete `no_fault` with 8 of 16 pings lost, after the cable of a routed port that had a backup route was pulled.

**Cause.** Listings left out every `linkdown` route. Linux goes on using one, unless `ignore_routes_with_linkdown` is set, and then it also flags it `dead`.

**Fix.** Only `dead` routes are left out. A route without carrier that hides a live one, of its own prefix or a wider, is a discard with the protocol `linkdown`. One that hides none is absent, as before.

**Test.** `ListedTableTest.aRouteWithoutCarrierDiscardsWhatAnotherWouldCarryUnlessTheKernelIgnoresIt`.

**Cost.** Behind a default route, an unplugged rack's answer has one more entry of unrecorded origin.

**Rejected.** A discard for every such route: each failed link's subnet would become an entry that nothing explains. FPM does not show carrier, and there [N1036](N1036-routed-port-without-a-probe.md)'s rule makes the answer incomplete.
