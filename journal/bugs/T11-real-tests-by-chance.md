# T11: tests on real routers depended on a hash, and on no device lagging

**Found by** a model reading them for what can fail by chance. `RealCasesTest` had failed on busy cores with a kernel's device lagging.

| Cause | Where | Change |
|---|---|---|
| Linux draws its ECMP hash at boot. Of twelve pairs of probe addresses, all take one spine 1 time in 2,048, and all but one 1 time in 170 | Faults on one spine in `RealFrrTest` and `lab frr`, and real case 23 | Those routers hash ports too, so the probes are 256 flows. The other cases keep Linux's default |
| One answer had to be complete, at a moment when a slow listing could be over 3 s behind | `RealCasesTest`'s last answer, and the one about the start-up | While a device lags, the same window is asked about again |
| The same | `RealFlapTest` | It waits for lagging and `in_flight` to end, as `RealFrrTest` does |
| Probes that a flap loses would now be incomplete ([N66](N66-unexplained-beside-unseen-parts.md)), where they were `unexplained` | `RealFlapTest` | Such a loss is let pass as before, if it began before the harmless line and has ended |

**Not changed.** On a fifth of one core, `OpenFlowTest`'s burst ran out of its 300 s, and its lab never got the recorders to keep up. That is [T06](T06-starved-cores.md). `AdapterCommandsTest` passed there.

**Test.** None of its own, and none of these failures was made at will.

**Cost.** A real case in which a device lags for good takes 30 s longer.
