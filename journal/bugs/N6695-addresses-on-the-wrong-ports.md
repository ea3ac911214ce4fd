# N6695: `check` passed addresses on the wrong ports

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. The addresses of a leaf's two uplinks were swapped.

**Cause.** The rules match subnets, and ignore ports.

**Fix.** `limits.rules` names it, and `check` exits 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
