# W1265: two UDP packets a second on the reverse pair hid a deny of all TCP from `way_back`

**Found by** a model testing overlapping faults. It is what W1091's fix left.

**Cause.** The reverse pair's counts alone decided that headers were unused. They may be of other hosts or another protocol than the replies.

**Fix.** `OwedReplies` goes by the way there too. A loss counts if it would take the replies to a recorded packet.
Where the packets are not all there, the loss of all TCP counts, since no connection works one way.

**Not chosen.** Counting every protocol without recorded packets brings back W748.

**Tests.** `HarmlessLossTest.otherTrafficOfTheReversePairExcusesNoDenyOfTheReplies` and `norABlockOfTheHostThatWaitsForThem`.

**Cost.** One read of up to 10,000 packets, where the way back shuts an unused protocol or host.
