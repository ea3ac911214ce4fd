# N6682: `check` passed shutting the uplinks of an OSPF leaf

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. Both uplinks were shut, and the rack was cut off.

**Cause.** A `foreign_path` outlived its link.

**Fix.** A difference from the rules at an edited router, or for a prefix that changes, is exit 3. See [the decision](../decisions/what-check-vouches-for.md).

**Test.** `CheckLimitsTest.norMayAPathByOtherMeans`.
