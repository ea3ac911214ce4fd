# N6105: a prefix in the guilty line cleared it

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. One commit removed `bgp listen range` and added a tie-breaker. The tie-breaker was the likely cause.

**Cause.** Any prefix in a line was taken for the only packets that it could harm. This one was the peers'.

**Fix.** A prefix limits nothing in a line that can end a session, unless the line announces it. That covers OSPF's `network` too.

**Test.** `LikelyLinesTest.aPrefixInALineAboutSessionsDoesNotClearIt`.
