# N6101: `check` ignored the unknown lines around a change

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A known line broke traffic by way of an older `set`, `on-match`, `distance` or password.

**Cause.** Only the changed lines were tested for being known.

**Fix.** Each unknown line is recorded with what it may act on (`LineReach`). A change that reaches one is exit 3. See [the decision](../decisions/what-check-vouches-for.md).

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.

**Cost.** Where a route-map in use has a `set`, most BGP edits of that router are exit 3.
