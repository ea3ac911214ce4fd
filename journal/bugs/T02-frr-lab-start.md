# T02: the FRR lab started its adapter before BGP was up

**Found by** a model looking for the causes of two failed runs of CI.

**How it showed.** Under load, 3 of 12 set-ups of the lab never reached `no_fault`. Three labs on two cores failed 9 times of 9.

**Cause.** The adapter recorded, rightly, that there was no route while the sessions came up, and the lab then waited for a window with no fault.
Besides, FRR before 10.5 never acts on an update that it reads while soft reconfiguration is pending: 3 of 614 starts kept a stale table.

**Fix.** `Routers.startAll` waits until each router has every path, and only then does the adapter start. The leaves, whose policy the lab edits,
store no routes before policy, and the spines never filter anew. With both, 0 of 24 set-ups failed under load at release 0.1.0.

**Tests.** `RealFrrTest`, `RealFlapTest` and `lab frr` start that way. Three tests keep what they no longer meet:

- real case 25 starts the adapter before the routers, and judges every answer from then on;
- real case 46 makes an inbound deny on a leaf that has `soft-reconfiguration inbound`;
- real case 47 holds bgpd up so that it misses a withdrawal. It has not been run yet. CI runs its twin in virtual time, `BeyondTheRulesTest.aRouterThatMissesAWithdrawalGetsNoOtherLineBlamed`.

**Cost.** None in the product, and about half a minute of CI for case 46.
