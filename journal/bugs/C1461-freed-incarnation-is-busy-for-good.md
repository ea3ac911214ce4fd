# C1461: a spool of a freed incarnation was sent for good

**Found by** the model that fixed [L1200](L1200-freed-ids-take-other-content-through-a-late-node.md), by reading. Another reproduced the refusal with batches of its own, and no agent.

**How it showed.** With an incarnation freed on all three replicas, a batch from its first record was busy for all of 90 s. An agent with such a batch in an old spool tries again for ever, and each `flush` waits for it.

**Cause.** A replica that has freed the stream only withholds its vote, since a peer may take the batch as a resend. Nothing decided the batch when no such peer was left.

**Fix.** The objection says that the stream is freed, and the batch is invalid once every replica of the shard has said so. The agent then leaves the files in its spool, as for any invalid leftover.

**Not taken.** Deciding on two replicas: the third may have written the batch's mark. Refusing it as superseded: the agent would delete records that may never have been saved.

**Test.** The end of `FreedIdsTest`, which failed without the fix.

**Cost.** None. While a replica is away, or of an earlier release, the batch is busy as before.
