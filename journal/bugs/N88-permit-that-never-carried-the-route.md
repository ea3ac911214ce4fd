# N88: a permit that never carried a route was a confirmed joint cause

**Found by** a model testing real FRR routers.

**How it showed.** `redistribute connected route-map LO`, with `match interface lo`, was removed without harm. When the `network` line went too, the answer said that putting back either would do.

**Cause.** The rules let every route pass a match that they do not know. That is safe for a line that was added, and not for one that was removed.

**Fix.** The adapter notes the removal or edit of such a permit, or of a redistribution through one. If that is one of several joint causes, the answer is incomplete and not confirmed. The last of them is not doubted: the loss that followed shows that it had carried the route.

**Test.** `FabricTest.aRedistributionThatMayNeverHaveCarriedARouteIsNoSureRepair`.

**Cost.** The answer is also incomplete where the permit did carry the route, since no record says so. A new optional value field, `untried`.
