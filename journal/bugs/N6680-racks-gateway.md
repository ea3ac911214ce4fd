# N6680: `check` passed the loss of a rack's gateway

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A leaf's address in its rack went from .1 to .2.

**Cause.** The subnet stayed, and no table says which address the hosts use.

**Fix.** `limits.rules` names it, and `check` exits 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
