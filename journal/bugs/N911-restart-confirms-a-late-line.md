# N911: a restart confirms a line that was saved during the outage

**Found by** a model testing the adapters on FRR.

**How it showed.** After an edit of the inventory, a deny saved 15 s into an outage became its complete, confirmed cause.

**Cause.** The rule for late lines compared the line with `began`, which the restart's gap makes unknown.

**Fix.** Then `UnseenCauses` traces the tables as they were 10 s before the line, and just before it. If the same packets were lost in the same places, the answer is incomplete.

**Test.** `BeyondTheRulesTest.aRestartDoesNotConfirmALineThatIsNewerThanItsLoss`.

**Cost.** Up to two more traces for each leak of such an answer.
