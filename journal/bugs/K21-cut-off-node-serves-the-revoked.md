# K21: a node that was cut off went on serving a revoked credential

**Found by** a model reading the manual's caveats.

**How it showed.** It answered reads by the revocations that it knew, for as long as the cut lasted.

**Cause.** Its list counted as current until a peer turned it away.

**Fix.** A lease. Every 3 s a node asks all its peers. Once it could have missed a revocation for 30 s, it shows no records. `status`, `node list`, the metrics and writes go on. A node of a cluster of one or two can miss none.

**Test.** `RevocationsTest.aNodeThatCouldHaveMissed*`. It sets the lease's clock, so it could not run before.

**Cost.** The lone survivor of three stops answering questions after 30 s, and its `/serving` gives 503. So does a node that was paused as long, for up to a second. A shorter lease would lapse on a starved machine.
