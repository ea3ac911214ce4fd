# W116: a redundant deny was named as a second cause of a blackhole

**Found by** a model testing the fixes to allow-lists. [W102](W102-unused-port-doubles-an-outage.md)'s first fix brought it in.

**How it showed.** During an outage, a deny was added for a port that the unused default deny had shut already. It was confirmed as a second cause.

**Cause.** That fix no longer set the unused headers apart, so a new entry for them looked like part of the outage.

**Fix.** They are set apart again. Only their spell is left out.

**Tests.** `AllowListTest.norIsItASecondCauseOfAnOutageBeforeIt`, seen to fail without the fix.

**Cost.** None.
