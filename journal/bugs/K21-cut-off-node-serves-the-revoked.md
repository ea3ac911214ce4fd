# K21: a node that was cut off went on serving a revoked credential

**Found by** a model reading the manual's caveats.

**How it showed.** It answered reads by the revocations that it knew, for as long as the cut lasted.

**Cause.** Its list counted as current until a peer turned it away.

**Fix.** A lease. Every 3 s a node asks all its peers. Once it could have missed a revocation for 30 s, it shows no records. `status`, `node list`, the metrics and writes go on. A node of a cluster of one or two can miss none.

**Test.** `RevocationsTest.aNodeThatCouldHaveMissed*`. It sets the lease's clock, so it could not run before.

**Cost.** The lone survivor of three stops answering questions after 30 s, and its `/serving` gives 503. So does a node that was paused as long, for up to a second. A shorter lease would lapse on a starved machine.

## Five seconds for readers

**Fix.** The lease of a reader, a session and a monitor is 5 s. A request that finds it over is no longer refused at once: the node asks its peers, and refuses only if too few answer in 3 s. So a pause or a starved machine costs one trip, for an admin too.

| Option | Outcome |
|---|---|
| 5 s, renewed only in the background | Rejected on paper. One paused peer holds that thread for 3 s, so a sound node would lapse |
| 5 s for admins too | Rejected on paper. The last node could then not finish one export, or answer an operator while both peers restart. So a revoked admin can still read a cut-off node for 30 s |
| Let `credential revoke` wait out the lease of an absent node | Rejected on paper. It makes the exit code true, and shuts nobody out sooner |

**Tests.** `RevocationsTest.aReaderIsShownNoneAfterFiveSeconds` and `aNodeThatHasOnlyStoodStill*`.

**Cost.** With two of three nodes away, readers are refused after 5 s, where they got incomplete answers for 30. A cut-off node may hold a request for 3 s before it refuses.
