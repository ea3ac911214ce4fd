# W1076: a buggy deploy is cleared if its rule and a copy are both replaced at once

**Found by** a model running 1,000 unused seeds of `TangledDeploysTest`. One failed.

**Cause.** The buggy rule had a reworded copy, and one deploy replaced both by a third wording. The copy's entry hides the handover.

**Not fixed.** Letting a rule that goes in the same deploy take over broke another seed, and was taken back. See [the decision](../decisions/undoing-a-deploy.md).

**Test.** That seed, in `TangledDeploysTest`, is expected to fail.
