# W79: denying IPv6 that was never routed gave `unexplained`

**Found by** a model testing the fixes to diagnosis.

**How it showed.** A deny of `::/0` changed no packet's fate, and brought back the loss of half that [W63](W63-unrouted-ipv6-is-unexplained.md) had ended.

**Cause.** A family counted as unrouted only if its packets ended for want of a route, and an ACL comes first.

**Fix.** It is traced without the entries that deny or discard, and those do not count as routes that it once had. A family that is routed and blocked is delivered in that trace, and so stays a loss.

**Test.** `SpellsTest.alsoIfItIsBlocked`.

**Cost.** One more trace for each family that loses all its packets; not measured.
