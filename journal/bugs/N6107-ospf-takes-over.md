# N6107: `check` predicted loss where OSPF took over

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A `network` line left BGP on a fabric that also ran OSPF. The result was complete, and no ping was lost.

**Cause.** No feed shows a route that only stands by.

**Fix.** Where a change adds or reaches something unknown, loss for want of a route is only `MAY LOSE`. The first fix missed packets that fall back on a summary's discard. The seeded edits showed that.

**Test.** `CheckLimitsTest.aDiscardLosesPacketsWhateverElseIsUnknown`, `butNotOneThatPacketsOnlyFallBackOn`.

**Cost.** A true loss there is exit 3, and not 4.
