# W143: a long allow-list made a healthy pair `never_worked`

**Found by** a model reading the code.

**How it showed.** With 20 permits above a default deny, a pair whose packets all arrived was `never_worked`.

**Cause.** 1,000 packets had to pass the deny at its predicted share, and that halves with each permit.

**Fix.** The share is half of what the deny would take if all packets were for its ports, which is what a single shut port had before.

**Tests.** `AllowListEditsTest.aLongListsDefaultDenyIsUnusedToo`, seen to fail without the fix.

**Cost.** One more trace, of one port, for each such deny.
