# W945: a prefix that was listed twice changed the causes

**Found by** a model, with `NeutralChangesTest`.

**How it showed.** After `10.0.2.0/24` was recorded again as `10.0.2.1/24`, complete answers left out a removed permit, or added default denies.

**Cause.** The two are different keys. They made two flow classes with the same headers at the same time, and one timeline got the steps of both.

**Fix.** Listings of one rack, prefix and switch are joined.

**Test.** `NeutralChangesTest`, with `RACK_IS_RESPELLED`.

**Cost.** None.
