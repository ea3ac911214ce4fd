# C6502: a drain left no node to answer from memory

**Found by** a model that drained a slow node at 150 questions a second. In 55 s, 2,405 were refused.

**Cause.** A node with any shard in a handover said that it was returning, and told the feed of none of its shards. All four receivers did so at once.
While they only copied, the backlog of the moves made them "lack much", so the slow node became the home of all that it held.

**Fix.** Each frame names the shards that its node may tell of, and homes are chosen shard by shard. Shards that are moving to a node play no part in its lag. See [the decision](../decisions/a-node-is-judged-by-shard.md).

**Tests.** `ByShardTest.aNodeThatTakesAShardOver*`, `aNodeThatReturnsSpeaks*` and `anEmptiedNodeSpeaks*`, and two cases of `HomesTest`.

**Cost.** 34 bytes in each frame. A node of 7e1790c ignores them, and may leave a shard to a newer node that is still taking it over. A third holder then tells of its live devices after 1.5 s.

**Still open in part.** The script could no longer set up, since handovers do not pile up, so it now slows the node at once. On eight idle cores the drain ended, and no node would answer from memory for 0.5 s, where it had been 49.
But 2,225 questions were still refused in 35 s, against 2,405 in 55. The cores were full already: the median wait was 2.9 s before the drain began. What the copying added to that was not measured.
