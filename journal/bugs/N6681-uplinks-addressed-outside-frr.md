# N6681: `check` passed shutting uplinks that were addressed outside FRR

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. Both uplinks were shut, and the rack was cut off.

**Cause.** Such a link was up whatever the file said.

**Fix.** Shutting an interface that has no address or session in the file is exit 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
