# W63: IPv6 prefixes that were listed and never routed gave `unexplained`

**Found by** a model reviewing the fix of [W03](W03-second-prefix.md), which brought it in.

**How it showed.** Two racks that worked over IPv4 lost "half of their packets" for good. A real outage of IPv4 got half its share, and an incomplete answer.

**Cause.** Every pair of listed prefixes was traced, whether or not its address family was in service.

**Fix.** `UnroutedFamily` leaves out one of two families if all its packets end for want of a route, in both directions, and those switches have never held an entry that could match. A sweep keeps
a removed route's last version, so a family that once had one stays a loss however long ago that went. The answer lists the family in `context.unused`, and a question about one of its addresses still traces it.

Treating the place as an unused port was rejected: IPv4 that loses its route on the same switch has the same place, and would have been hidden with it.

Two cases were missed: see [W79](W79-blocked-unrouted-family.md) and [W80](W80-outage-halves-once-ipv6-is-routed.md).

**Test.** `SpellsTest.anAddressFamilyThatWasNeverRoutedIsListedAndIsNoLoss`. The two after it keep the rule narrow, and passed before.

**Cost.** Such a pair takes up to five more short traces; not measured. If its hosts do send in that family, the counted drops are `unexplained`, and only a question about an address seeks a cause.
