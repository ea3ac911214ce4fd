# C760: while a zone with half the nodes was down, a restarted node served nobody

**Found by** a model testing disks, zones and certificates.

**How it showed.** Four nodes in three zones. With the zone of two down, the others gave 503 after a restart, though every shard had two copies up.

**Cause.** Revocations, cluster time and `/ready` each counted nodes.

**Fix.** One rule, `Placement.isQuorum`: most nodes, or most of every shard's. Two such sets need not overlap, so a revocation is done only when the nodes that lack it are no quorum.

**Test.** `MajorityTest.twoSmallZonesStart*`.

**Cost.** Where one zone has most of the nodes, `credential revoke` reports failure while either that zone or all the others are down. The nodes that are up hold to it all the same.
