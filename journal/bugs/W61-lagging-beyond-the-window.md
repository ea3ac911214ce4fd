# W61: a complete answer turned `lagging` once its devices were quiet

**Found by** a model checking the promises.

**How it showed.** A route was removed in the last 5 s of a loaded history. `why` was complete at first, and `lagging` a few seconds later and for good.

**Cause.** Tables are traced 5 s beyond the window. Past the devices' marks the leak seemed to go on, so `Transients` did not look for a failure behind it. It then asked for those 5 s, though without a failure it could be no transient.

**Fix.** It looks for the failure whenever the leak may be short, which includes one that is long only in time that is not recorded.

Tracing no further than the source's mark was rejected: a dead source's mark never moves.

**Test.** `ReroutingTest.aRemovedRouteNeedsNoRecordsAfterTheWindowHoweverLateItIsAskedAbout`.

**Cost.** None.
