# W113: a redundant deny took the blame for a removed permit

**Found by** a model testing the fixes to allow-lists.

**How it showed.** Port 21 was denied above a default deny. Later the permit for 443 was removed, and two thirds of the packets were dropped. The answer confirmed the line for port 21 alone.

**Cause.** Plenty had passed the default deny without a drop, so it counted as unused. But it did not deny port 443 then.

**Fix.** Traffic that passed an entry speaks only for the headers that it denied at the time. A rival that has gained headers counts as a new one.

**Tests.** `AllowListTest.aRedundantDenyDoesNotTakeARemovedPermitsBlame`, seen to fail without the fix.

**Cost.** None measured.
