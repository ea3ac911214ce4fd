# W801: a silent loss that began in a gap of the counts is dated from the gap's end

Found by a model testing shedding: `began` was second 24 for 10, in a complete answer.

**Cause.** `UnexplainedLoss.showsBeginning` accepted healthy packets from anywhere before the run, also from the far side of a gap.

**Fix.** Only the packets since the last unknown count show a beginning. Otherwise `began` is null. A gap *inside* a run had the same mistake, since
the loss may have stopped and begun again in it, and so had the losses under `context.earlier`.

**Test.** `UnknownCountsTest.aSilentLossThatBeganInAGapHasNoKnownBeginning` and `norHasOneThatMayHavePausedInIt`.

**Cost.** A silent loss has no `began` once either end has lost counts during it.
