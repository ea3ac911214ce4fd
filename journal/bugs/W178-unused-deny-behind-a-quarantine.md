# W178: an unused deny was a cause behind an older quarantine

**Found by** a model testing the fixes. [W164](W164-two-allow-lists.md)'s fix brought it in.

**How it showed.** One leaf denied a host, and the other then denied a port that nobody used. Both were confirmed.

**Cause.** That host's packets had never reached the second deny, so they did not count as unused there.

**Fix.** A port that is unused at a deny is so for all the addresses of that entry.

**Test.** `MixedFiltersTest.anUnusedDenyIsNoCauseBehindAnOlderQuarantine`, written with the fix.

**Cost.** If only the quarantined host uses that port, the deny is named once the quarantine has been lifted.
