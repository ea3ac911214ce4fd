# W115: moving an unused permit was blamed for drops that were always there

**Found by** a model testing the fixes to allow-lists. [W103](W103-mistyped-permit-is-never-worked.md)'s first fix brought it in.

**How it showed.** A default deny had always dropped 17% of a pair's packets. An edit of a permit that the pair did not use was confirmed as their cause.

**Cause.** The ports that the edit shut became a spell of their own, and got all the entry's drops. W101's check asked whether drops had risen only for a new entry.

**Fix.** It asks that for new ports of an old entry too. If they did not rise, the answer is incomplete. At first it named the default deny alone, which brought in W120 and W123.

**Tests.** `AllowListTest.aPermitThatNobodyUsedIsNotBlamedForTheDropsBesideIt`, seen to fail without the fix.

**Cost.** None measured.
