# C6760: a founder's early death left the map without a leader

**Found by** the promise check, as K6880, and made to repeat by a model testing the operator's tools.

**How it showed.** A founder died as the cluster began to serve. The other two chose no leader, so `node add` failed.

**Cause.** A founder takes its place among the keepers only once it has heard all the others. That came 3 s after serving.

**Fix.** A new cluster starts its keepers at once, and `/serving` waits until each follows a leader. See [when founding ends](../decisions/when-founding-ends.md).

**Tests.** `KeepersTest.aFounderThatStops*` and `FoundersTest`.
