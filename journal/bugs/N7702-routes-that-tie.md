# N7702: `check` chose between routes that tie

**Found by** a model that read the rules for what FRR might do otherwise, and tried it on FRR 8.4.4. A discard with BGP's distance of 20 passed, and lost 64 pings. A discard beside a static next hop was predicted to lose, and lost none.

**Cause.** The rules break a tie by the protocol's or the action's name. FRR does not.

**Fix.** Both are exit 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
