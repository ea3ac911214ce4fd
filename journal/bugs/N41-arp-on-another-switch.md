# N41: a flow for some hosts' ARP was ignored on a switch that only ARP crossed

**Found by** a model making new faults on real switches.

**How it showed.** A spine was drained of IP, still carried ARP, and dropped that of 32 hosts. Every ping to them was lost, and the answer was a complete `no_fault`.

**Cause.** Selective entries were read only on the switches of the pair's IP paths.

**Fix.** The adapter lists its bridges in the inventory, and marks selective flows for ARP and neighbour discovery. Those count on every bridge. So that one rack's flows do not spoil all answers, an
entry now names its hosts where the match does, and one on a rack's own port counts only on the way, as before.

**Tests.** `BlindSpotsTest.aSelectiveEntryForArpCountsOnASwitchThatNoIpPacketCrosses`, and `OriginsTest.aFlowForSomeHostsArpCountsEverywhereUnlessItIsForARacksOwnPort`.

**Cost.** One more select for each bridge, where an answer rests on probes. A flow that tells hosts apart by something else than their addresses, on a port between switches, leaves every healthy pair incomplete.

**Not taken.** A bridge off the pair's way is not required to be up to date, or one dead spine would leave the whole fabric incomplete. So a flow that comes there during a gap is not known.
