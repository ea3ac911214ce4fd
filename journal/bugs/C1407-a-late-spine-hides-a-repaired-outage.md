# C1407: a spine that is heard late hides a repaired outage (open)

**Found by** the model that found [C1403](C1403-half-applied-repairs-on-real-routers.md), in the same runs. 183c517 gives the same answer.

**How it shows.** A repair brings one path back, and the second over half a second later. The leaf is heard to use that path 10 ms before its spine is heard to have the route.
Those 10 ms are then the latest loss. The answer is incomplete, names `next_hop_unused`, and lists the real outage only among the earlier ones.

**Cause.** `HeardOrder` sets such a loss aside if one change both began and ended it. Here the end of the adapter's own difference began it.
In a like case of 25 microseconds, probes that the outage had just lost seem to have been counted against it. That was not confirmed.

**Not tried,** for want of time. The end of `next_hop_unused` could cite the path that it waited for, as the other differences do.

**Test.** `FabricTest.aLeafThatIsHeardBeforeItsLateSpineHidesNoRepairedOutage` is expected to fail.

**`RealFrrTest` can fail by chance** on this. It can also if a router is heard 0.7 s late as a fault begins: its first answer is then incomplete for a documented reason, and the test allows none.
With three daemons at a time paused for up to 0.9 s, 3 of 52 checks failed in these ways after the fixes.
