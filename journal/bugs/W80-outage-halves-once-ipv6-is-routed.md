# W80: a total IPv4 outage became half once IPv6 was routed

**Found by** a model testing the fixes to diagnosis.

**How it showed.** The same outage had a share of 1, or of 0.5 if the window reached past the first IPv6 route.

**Cause.** That family's earlier loss was left out as start-up, but it still counted as half of the pair's packets.

**Fix.** A pair of prefixes that loses all its packets to start-up has no part in a share (`Losses.inServiceAt`).

**Test.** `SpellsTest.norDoesItHalveAnOutageFromBeforeItWasRouted`.

**Cost.** None.
