# W9043: the judge had no reading for a kept dead member beside two transients

**Found by** a model running unused seeds: 64700177 had 3 answers that were said to give the wrong place.

**The judge was wrong.** A switch fails under three spines. Rerouting mends two after 0.8 s. A bug keeps the third's dead member until its rollback, 2.4 s after the failure.
By docs/diagnosis.md the two are transients and the third is an outage, as the answer said. The judge called the third doubtful, as if the rollback had overtaken rerouting, and the other two `MOVED`.
Its readings count `MOVED` before `DOUBTFUL`. So it took no fault, the two sound spines alone, or all three, and never the faulty one alone.

**The fix.** A leak that only a deploy or rollback ended is a fault, if without that step it lasts as long as the failure. No rerouting was overtaken. This is stricter: `no_fault` is no longer right there.

**The other option** was a further reading, with doubtful leaks and without moved ones. That would only have accepted more answers, and was not built.

**Tests.** `OracleTest.aDeadMemberThatOnlyARollbackRemovesIsNoTransient`, and the seed in `HardMomentsTest`. See also [the survey](W9041-undo-confirmed-by-another-timing.md#the-survey).
