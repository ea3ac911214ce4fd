# L63: a gap that was cited after the last mark was freed

**Found by** a model reading the fix to [L56](L56-cited-gap-is-freed.md).

**How it showed.** An incarnation of gaps had to wait, for its counts to expire. A new record cited one of the gaps meanwhile, and the incarnation was freed all the same.

**Cause.** Nodes kept the last mark's list of uncited streams, and no mark runs while nothing more has become old.

**Fix.** A node uses the list once, as it arrives. Each round asks which streams wait only for it, and marks if those have changed. So a gap is as safe as any record that a sweep takes.

**Test.** `LoneNodeTest.norIfItIsFirstCitedWhileItWaitsToBeFreed`, seen to fail.

**Cost.** An idle cluster makes up to two more marks when such a stream comes due.
