# W102: with an unused port shut, every open outage was listed twice

**Found by** a model testing the answers.

**How it showed.** `context.earlier` had a second total outage, with the first one's place and times, for port 23 only.

**Cause.** The walk back that finds standing loss took the unused port's headers for lost throughout.

**Fix.** Headers that die at an unused site do not count as lost. If the outage hides that site all through the window, earlier traffic says whether it was used.

**Tests.** `AllowListTest.anUnusedPortIsNoSecondOutage`. The finder's script failed before the fix.

**Cost.** None measured.
