# N6111: `check` passed a recursive static route

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. Its next hop was a host of another rack, and the packets looped.

**Cause.** No rule fires for a next hop that is not connected, which read as no change.

**Fix.** `limits.rules` names it, and `check` exits 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
