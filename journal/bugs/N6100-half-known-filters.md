# N6100: `check` passed filters that it half knew

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. `filter-list`, `distribute-list`, `match community` and `local-as` each passed, and cut a rack off.

**Cause.** The reader makes tuples of them, and the rules let every route through them.

**Fix.** `limits.rules` names it, and `check` exits 3. See [the decision](../decisions/what-check-vouches-for.md).

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.

**Cost.** A harmless one is exit 3 too.
