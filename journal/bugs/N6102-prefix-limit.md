# N6102: `check` passed routes that tripped a prefix limit

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. Six redistributed routes shut a leaf's sessions with spines that took three.

**Cause.** The limit is an unknown line on another router.

**Fix.** A router whose BGP routes change counts as reached, with its unknown lines. See [the decision](../decisions/what-check-vouches-for.md).

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.

**Cost.** A new route towards any limit is exit 3.
