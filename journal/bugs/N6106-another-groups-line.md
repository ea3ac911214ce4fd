# N6106: another peer-group's line was the likely cause

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. Uplinks were shut by hand, just after `ttl-security` was set for the servers' group. That line was named.

**Cause.** A group's name was no known peer, so its line could bear on any.

**Fix.** A group's line bears on its members. It still bears on any peer if a range joins the group, or if a member that is no switch could move a rack's routes by it. The first fix left the line as the guessed `trigger`, which has a search of its own. That now gets the members too.

**Test.** `LikelyLinesTest.aLineOfAnotherPeerGroupIsNotEvenPossible`, `aLineOfTheUplinksOwnGroupIsNamed`.
