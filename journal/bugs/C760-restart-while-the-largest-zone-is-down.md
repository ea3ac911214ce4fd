# C760: while a zone with half the nodes was down, a restarted node served nobody

**Found by** a model testing disks, zones and certificates.

**How it showed.** Four nodes in three zones. With the zone of two down, the others gave 503 after a restart, though every shard had two copies up.

**Cause.** Revocations, cluster time and `/ready` each counted nodes.

**Fix.** One rule, `Placement.isQuorum`: most of every shard's nodes, or else most nodes, unless the rest are that. My first rule lacked the last clause, so two quorums could be apart, which is C905.

**Test.** `MajorityTest.twoSmallZonesStart*`.

**Cost.** Where one zone has most of the nodes, it no longer serves reads without the others. It could save nothing then.
