# C1592: a returned node's failed write stopped every sweep while one peer was down

**Found by** a model testing the fix of [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md). That fix caused it.

**How it showed.** A node was cut off with a failed write in an incarnation that its peers then freed. One peer died, and the node returned. No device was swept: "too few replicas of repo answer".

**Cause.** The node drops that write only on the word of both peers, so it could not become certain of the device. It held the most incarnations, so it was chosen to mark the device, and its failure ended the whole sweep. It also ended the comparison of stubs for every device in the same call.

**Fix.** A replica with an unconfirmed part in an ended incarnation is the last choice to mark that device. The comparison of stubs goes on with the devices that are certain.

**Not taken.** Dropping the write on one peer's word. Its end may have been acknowledged with the other.

**Test.** `SweepFaultsTest.aReplicaWithAFailedWriteInAnEndedIncarnationLeavesTheMarkToAnother`. The change to the comparison has no test of its own.

**A wrong guess.** The first test restarted the node instead of cutting it off, and failed with the fix too. A node that restarts while a peer is down does not count as caught up, so the sweep waits for another reason.

**Cost.** The returned node keeps its own old incarnations of that device until the peer is back.
