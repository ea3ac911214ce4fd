# W802: shed counts turn a switch's reported drops into a silent loss at no place

Found by a model testing shedding, in complete answers of `why` and `losses`.

**Cause.** `UnexplainedLoss.describe` judged the symptom over the whole run, and took lacks from its last second. The search off the tables' way read no coverage at all.

**Fix.** `OtherSwitches` does both searches. A switch's unknown counts are a lack if, in just those intervals, significantly many packets are
accounted for neither by another switch's drops nor by what vanished inside one.

Not chosen: lacks of every switch over the whole run would let one restart of an innocent spine spoil an answer that its neighbour's counts settle.
Judging by the known intervals alone would give the gap's packets a symptom that no record shows.

**Test.** `UnknownCountsTest.shedDropsAreNoSilentLoss` and `aGapIsNoLackWhileAnotherSwitchAccountsForTheLoss`.

**Cost.** Such answers are incomplete.
