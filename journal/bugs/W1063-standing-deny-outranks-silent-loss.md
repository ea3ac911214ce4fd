# W1063: asked about a port, a standing deny outranked a silent outage

**Found by** a model testing the answers, as a complete `never_worked`.

**Cause.** Counts are of the whole pair, so for some headers their loss cannot be the answer. With no fault that made it incomplete, but a fault as old as the records passed for the latest.

**Fix.** That answer is incomplete too.

**Test.** `UnknownCountsTest.aStandingDenyHidesNoCountedLossFromAQuestionAboutAPort`. **Cost.** Also if the lost packets were another port's.
