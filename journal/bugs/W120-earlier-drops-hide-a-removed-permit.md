# W120: a removed permit was `never_worked` if its switch had dropped more before

**Found by** a model testing the fixes to finding the loss. The fixes of [W114](W114-new-deny-dated-from-the-default-deny.md) and [W115](W115-moved-unused-permit-is-blamed.md) brought it in.

**How it showed.** A service was refused until its permit came. Then another permit was removed, and the drops stepped from 10 to 210 a second. The answer confirmed the default deny alone.

**Cause.** The drops after the change were compared with the mean of the whole window before it.

**Fix.** They are compared with the median of the last 60 intervals under the same tables.

**Tests.** `AllowListTest.earlierDropsDoNotHideThoseOfARemovedPermit`, seen to fail without the fix.

**Cost.** Where stray packets come in bursts, their median is low, so a harmless line can still look like their cause. A rise that is lost in their spread still leaves the default deny as the only cause.
