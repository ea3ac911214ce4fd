# W6453: a Java switch that never counted seemed to deliver nothing

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** A complete `unexplained` about packets that were delivered, where the source counted and the destination did not.

**Cause.** The agent marked every device's counts, and silence means no packets.

**Fix.** Counts and packets are marked only from the first count, or from `countFrom`. See [what a mark may pass](../decisions/what-a-mark-may-pass.md).

**Test.** `HandedOverTest.aDeviceThatNeverCountsDoesNotSayThatItHadNoPackets`.

**Cost.** A switch that counts must call `countFrom`, or the time before its first count is a gap. Adapters' answers without probes have no `traffic`, where they had zeros. It caused [W7056](W7056-switches-lagged-for-good-after-an-upgrade.md).
