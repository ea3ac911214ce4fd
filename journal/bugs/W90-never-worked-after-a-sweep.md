# W90: after a sweep, a pair that had worked was `never_worked`

**Found by** a model testing the fixes to retention.

**How it showed.** All the causes were lines of the first state, and the time in which the pair had worked had been swept. The answer was complete.

**Cause.** A look back that met expired time gave the same result as one that found no delivery.

**Fix.** If the beginning is unknown, a switch on the way has been swept, and all the causes are from the first state, the answer says `expired`.

**Tests.** `SweepEdgeTest.aPairIsNotSaidToHaveNeverWorkedIfSweepsHideWhetherItDid`. It was not run without the fix, and the finder's script was not run with it.

**Cost.** A pair that truly never worked also gets an incomplete answer, with its causes, once that is longer ago than a look back reaches.
