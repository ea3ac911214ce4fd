# N7701: `check` passed a list that was left with only its description

**Found by** a model that read the rules for what FRR might do otherwise, and tried it on FRR 8.4.4. The last entry of a list of bogons was removed. `check` passed, and 128 of 384 pings were lost. In a second try, with other files, none was.

**Cause.** FRR permits everything by a list that exists and is empty, so the route-map's deny took every route. To the rules, a list with no entry permits nothing.

**Fix.** Emptying a list is exit 3 if any file describes a list of that name.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
