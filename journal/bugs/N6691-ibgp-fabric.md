# N6691: `check` passed anything on an iBGP fabric

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A leaf's shut sessions passed, and so did the loss of its `network` line.

**Cause.** The rules derive no path there, so no change took one away.

**Fix.** As for [N6682](N6682-uplinks-of-an-ospf-leaf.md). A new iBGP session is exit 3 too.

**Test.** `CheckLimitsTest.norMayAPathByOtherMeans`, `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.

**Cost.** On such a fabric most edits are exit 3.
