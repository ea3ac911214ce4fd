# W85: `why` took a later incarnation for a switch's first

**Found by** a model reviewing release 0.1.0, as a lead beside [L28](L28-cut-off-node-denies.md).

**How it showed.** Only in a test. A replica lacks the source's earlier incarnations. `why` began its window where the later one did, and gave a complete `no_fault`.

**Cause.** A replica asks its peers about earlier incarnations only for a read from before its first. `why` took the source's beginning from a read about the window's end. Nor did every step look at the `unreachable` hole that L28's fix gives.

**Fix.** If the source's first incarnation at hand is not number 1, one read from the start checks it. The answer is `unreachable` if that differs or cannot be checked, and so is any answer with a read that reached into such a hole.

**Tests.** `FlakyReadsTest.aSourceWhoseEarlierIncarnationsMayBeMissingHasNoKnownFirstState`.

**Cost.** A round between the nodes for questions about a source whose numbers do not begin at 1; not measured. On a replica that is behind, such an answer is incomplete until it has caught up.
