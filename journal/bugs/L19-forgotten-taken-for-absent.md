# What a sweep forgot was taken for something that never existed

**Found by** a model reviewing release 0.1.0, and the promise check.

**How it showed.** A rack, rewrite or rule that came after a sweep took a forgotten entry for one that never existed. Expired counts read as no
packets. Complete answers about an old loss gave a false `began`, or other vertices than before the sweep.

**Cause.** [visible-expiry.md](../decisions/visible-expiry.md) has the causes and fixes of all but the last. That remained: once the start of a loss has expired,
the answer shows another working flow. It was called incomplete only if the floor had moved as fast as time does, which is not so when old history is
loaded or an age is lowered.

**Fix.** Stubs say when the floor rose, and from where, for the last 16 sweeps. An answer is `expired` if the floor may still have been below its
causes when its window ended. It names those causes all the same, and a window that ends after the sweep is complete.

Floors for each relation would have kept the answer the same where the sweep took nothing that it reads. But a question would then meet a higher floor
with each relation, and start again each time.

**Tests.** `RetentionTest.aYearOldLineIsStillBlamedWhenItsTimeHasExpired`. It expected a complete answer for a window that ended before the sweep,
which was this bug. It now expects `expired` with the same cause there, and a complete answer after the sweep.

**Cost.** Such answers are incomplete. Up to 16 pairs of times in each stub and coverage.
