# C8206: a hole was not hurried while a handover left two voters

**Found by** a model reading `Fetcher`, after two drains of ten gave needlessly incomplete answers. That this caused them was not shown.

**Cause.** A hole went ahead of other copying only if a replica was down. In a handover the new node cannot vote yet, so writes wait for both others just the same. The handover's own debts also queued behind the copying of up to 31 other shards.

**Fix.** Holes of a shard in a handover are urgent. A node's own shards, its handovers and the shards that it copies each have their own queues.

**Test.** `ByShardTest.aHoleIsFilledAtOnce*`.

**Cost.** Up to three times as many fetches are out during a drain.
