# N919: a standing discard hides a newer silent loss

**Found by** a model testing the adapters on FRR.

**How it showed.** A discard that takes a quarter of the probes was credited with 33.5%, in a complete answer.

**Cause.** Each second was allowed four standard deviations by itself, so a lasting excess never added up.

**Fix.** `UsualProbeLoss.lastingExcess` tests the sum of the last so many seconds against the most that the tables can lose. Those seconds then get no allowance for chance.

**Test.** `ProbeCoverageTest.aStandingDiscardExcusesNoLastingExcess`.

**Cost.** None measured.

**Not taken.** Comparing with the share lost at first gives, by calculation, only 4 to 6 deviations in this case, against 8 to 12 for the known share.
