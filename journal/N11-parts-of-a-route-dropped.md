# Parts of a route were dropped unread

**Found by** a model reviewing release 0.1.0.

**How it showed.** A neighbour's former address worked for ever. An IPv6 route with a source was skipped. Weights were ignored, so a share of 0.01 was
given as 0.5.

**Cause.** The adapters kept only what the forwarding relations can say, and said nothing of the rest.

**Fix.** A route by source is unmodelled. So is one that is not BGP's, by way of an address that its owner's file no longer has. A group with unequal
weights, on FRR or Open vSwitch, is recorded as `uneven`, and a loss by only some of its members is then incomplete. Setting or matching a TTL already
was unmodelled.

**Tests.** `BeyondTheRulesTest` and `OriginsTest.aGroupOfOver64KibIsRecordedWithItsWeights`.
`OriginsTest.aTableMissIsNoDropWhereTheTableIsSetToContinue` is expected to fail.

**Cost.** Those answers are incomplete, though they still name their cause.

**Still open.** OpenFlow 1.4 does not report a table's miss setting, so a miss still counts as a drop. A drop of one protocol's port still counts for
the port, since a traced packet has no protocol. **The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly
incomplete (N03), so they no longer set up. They were run with that one check relaxed to "no loss".
