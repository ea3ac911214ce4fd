# C6502: a drain left no node to answer from memory

**Found by** a model that drained a slow node at 150 questions a second. In 55 s, 2,405 were refused.

**Cause.** A node with any shard in a handover said that it was returning, and told the feed of none of its shards. All four receivers did so at once.
While they only copied, the backlog of the moves made them "lack much", so the slow node became the home of all that it held.

**Fix.** Each frame names the shards that its node may tell of, and homes are chosen shard by shard. Shards that are moving to a node play no part in its lag. See [the decision](../decisions/a-node-is-judged-by-shard.md).

**Tests.** `ByShardTest.aNodeThatTakesAShardOver*`, `aNodeThatReturnsSpeaks*` and `anEmptiedNodeSpeaks*`, and two cases of `HomesTest`.

**Cost.** 34 bytes in each frame. A node of 7e1790c ignores them, and may leave a shard to a newer node that is still taking it over. A third holder then tells of its live devices after 1.5 s.
