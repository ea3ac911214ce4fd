# N6110: `check` kept a default route that the change filtered

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A leaf took only an originated default route, and its list stopped permitting that.

**Cause.** A route that the rules had not derived outlived every change.

**Fix.** Such a route on an edited router is exit 3. See [the decision](../decisions/what-check-vouches-for.md).

**Test.** `CheckLimitsTest.aRouteThatTheRulesDidNotDeriveMayNotOutliveTheChange`.
