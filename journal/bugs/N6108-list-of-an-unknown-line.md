# N6108: `check` passed a list that an unknown line used

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A deny went into the list of an `ip protocol bgp route-map`.

**Cause.** No rule read the list, so it seemed unused.

**Fix.** An edited list or map reaches every unknown line that has its name. See [the decision](../decisions/what-check-vouches-for.md).

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
