# A replica that missed a sweep answered wrongly for good

**Found by** a model reviewing release 0.1.0.

**How it showed.** After `changes.age` was raised, a replica that had missed a sweep lost an entry under too early a floor, and gave a complete
`no_fault`. A node that came back with an old disk showed a removed route as live.

**Cause.** A sweep dooms what is already a stub on the node that marks, but gave only today's cutoff as the floor. And a copy appends: the old disk
kept the entry, and got a stub in place of the removal.

**Fix.** A sweep passes on the marking replica's own floor and what it has forgotten, and never spares what is a stub there. A stream that copies a
stub, or is mended after a sweep, is *mixed*, and saves that. Until `StubComparison` has given it all its peers' stubs, it leaves to them the reads
that would show an old entry of a forgotten kind, and serves no backup or mark. Streams that 0.1.0 swept are compared once too.

| Other way | Why not |
|---|---|
| Keep every removal | The disk would never level off under route churn, and 0.1.0 has already dropped some |
| Call every old entry in a forgotten range `expired` | A live route to outside the racks would make its table incomplete for good |
| Compare in the next sweep | That is days away, and the mixed replica may be the one that marks |

**Tests.** `SweptCopiesTest`, and `ReadsDuringSweepsTest`, in which a replica now misses sweeps and returns with an old disk.

**Cost.** After a refill or a move each swept stream is read once more, on all its replicas. If the only sound copy is lost before that, those reads
are `unreachable` until it returns. Store version 5.
