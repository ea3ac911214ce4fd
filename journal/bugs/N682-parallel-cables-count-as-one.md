# N682: parallel cables count as one path

**Found by** a model testing the adapters on FRR.

**How it showed.** With four cables to each spine, 5 of 16 had no probe, and `no_fault` said "1 time in 4,096".

**Cause.** A `member` is a neighbour, and `HashOdds` gave each an equal share.

**Fix.** Both adapters record `hashed` where a member is not one equal way, and the odds are those of its least used cable. Unequal numbers of cables also make a group `uneven`.

**Test.** `ProbeCoverageTest.theOddsAreThoseOfTheRealCablesAndWeights` and `BeyondTheRulesTest.parallelCablesAreRecordedAsTheWaysThatTheyAre`.

**Cost.** One more tuple for each such member, and one more round of reads for an answer that rests on probes. The FRR adapter does not keep weights, so `no_fault` behind a weighted route is incomplete.
