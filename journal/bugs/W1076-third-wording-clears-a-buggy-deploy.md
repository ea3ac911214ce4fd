# W1076: a buggy deploy is cleared if its rule and a copy are both replaced at once

**Found by** a model running 1,000 unused seeds of `TangledDeploysTest`. One failed.

**Cause.** The buggy rule had a reworded copy, and one deploy replaced both by a third wording. The copy's entry hides the handover.

**Fix.** If one deploy replaces two rules by the same successor, from the same relations, the younger counts as a copy of the older, and is undone with it.

Fresh seeds then showed a neighbour, which 8d13d32 has too: a removed rule that a copy had made idle was taken to hand over to any new rule that was idle as well. That now counts only if no rule is seen to give its entries, and the two draw on a common input.

**What failed.** Letting any rule that goes in the same deploy take over broke another seed. See [the decision](../decisions/undoing-a-deploy.md).

**Test.** The seeds 230927, 240698, 241081 and 251237 of `TangledDeploysTest`.

**Cost.** No further replay.
