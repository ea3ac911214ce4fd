# W102: with an unused port shut, every open outage was listed twice

**Found by** a model testing the answers.

**How it showed.** `context.earlier` had a second total outage, with the first one's place and times, for port 23 only.

**Cause.** The walk back that finds standing loss took the unused port's headers for lost throughout.

**Fix.** Standing loss whose sites are all unused is no spell. If the outage hides them all through the window, earlier traffic says whether they were used.

The first fix did not count those headers as lost at all, which brought in [W116](W116-redundant-deny-joins-a-blackhole.md).

**Tests.** `AllowListTest.anUnusedPortIsNoSecondOutage`. The finder's script failed before the fix.

**Cost.** None measured.
