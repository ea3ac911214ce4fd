# C1592: a returned node's failed write stopped every sweep while one peer was down

**Found by** a model testing the fix of [L1516](L1516-freed-id-takes-a-returning-nodes-failed-write.md). That fix caused it.

**How it showed.** A node was cut off with a failed write in an incarnation that its peers then freed. One peer died, and the node returned. No device was swept: "too few replicas of repo answer".

**Cause.** The node drops that write only on the word of both peers, so it could not become certain of the device. It held the most incarnations, so it was chosen to mark the device, and its failure ended the whole sweep. It also ended the comparison of stubs for every device in the same call.
