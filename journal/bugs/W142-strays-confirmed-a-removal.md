# W142: a few stray packets confirmed the removal of an unused permit

**Found by** a model testing the fixes to allow-lists.

**How it showed.** A default deny dropped one packet every 20 s. None fell in the short time before an unused permit went, and its removal was confirmed.

**Cause.** Any drop was far above none.

**Fix.** There must also be so many that they would all fall after the change less than once in 1,000 times. Otherwise the answer is incomplete.

**Tests.** `SharedDropsTest.aFewStrayPacketsDoNotConfirmARemovedPermit`, seen to fail without the fix.

**Cost.** A removed permit that has lost only a few packets is only a likely cause.
