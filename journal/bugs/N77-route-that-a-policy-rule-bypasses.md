# N77: a route that a policy rule bypasses was a confirmed cause

**Found by** a model testing real FRR routers.

**How it showed.** A leaf had long routed its rack by table 100. A blackhole for a /27 in the main table then lost nothing, and was named completely.

**Cause.** An old selective entry did not count against a fault in the tables, as if it could only drop more. A rule `from all lookup 100` was not even listed.

**Fix.** `Diversions` lists the rules that can look up a rack's packets in a table that has a way for them, and the firewall's redirections of a rack's addresses. A loss on or behind such a switch is incomplete unless probes are lost to it. A management table, chosen by a source outside the racks or by a VRF, does not count.

**Tests.** `BlindSpotsTest.aFaultThatNoProbeMeetsIsDoubtedBesideAnOldRuleThatMayTakePacketsPastIt`, `KernelListingTest.aRuleDivertsIfItsTableHasAWayForARacksPackets`, real case 93.

**Cost.** Beside such a rule, a true fault that no probe meets is incomplete too. A new optional value field, `diverts`. A redirection by `tc` or XDP is not told from a drop, and does not count.
