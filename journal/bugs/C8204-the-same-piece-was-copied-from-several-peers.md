# C8204: the same piece was copied from several peers

**Found by** a model reading a trace of a drain's fetches, many of which brought nothing new.

**Cause.** A fetch claimed its streams only if the node might take their tails from that peer. A node that is copying a shard takes no tails, so it claimed nothing, and asked all three holders for the same piece. A returning node may take each tail from one peer, so the other's fetch went unclaimed.

**Fix.** A fetch claims a stream if it can bring anything of it.

**Tests.** `ByShardTest.aShardIsNotCopiedFromSeveralPeersAtOnce`, and `TwoSourcesTest.itIsSentNothingByBothPeers`, in which a returning node was sent 100 MB for 83, and now 83.

**Cost.** None.
