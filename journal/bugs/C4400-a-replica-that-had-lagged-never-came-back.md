# C4400: a replica that had lagged never came back, and a death then starved its shards

**Found by** a run of the full load on five machines, at fad43ac6. One machine was slower than the rest.

**How it showed.** From the kill of another node, the streams of the shards that both held had no acknowledgement for 100 s, while the median was 300 ms. Checks of those devices took seconds, and 9,515 questions were refused.

**Cause.** The slow node's protocol thread was full: on a core for 60 to 83% of the time, and waiting for one for the rest. Only 8% of its work was ordinary appends. A replica that lags by a second is left out for a moment, which gives every busy stream a hole.
Each batch after a hole was decoded, objected to and kept (21%), and the holes were fetched in no order (17%). That made it lag again. After the kill its vote was needed, checks of the waiting devices took another 30%, and its shards' batches were refused as overloaded.

**Fix.**

| Change | Why |
|---|---|
| A replica that has been left out, and has over 1,000 streams to copy, [rejoins by shard](../decisions/rejoining-by-shard.md) | It sheds all proposals at once, and each stream is mended once. One node does so at a time, and once for each fall or death |
| With a neighbour down it copies their shared shards first, and joins no others while it is delayed | Those others have two votes |
| The thread is [less nice](../decisions/a-loop-with-slack.md) | It had waited for a core for up to a third of the time |
| Looks at open checks rest twenty times as long as they took | Their rest had been in microseconds, whatever the core |
| A replica's lag slows the agents' beat | Two quick replicas had hidden it |
| A fetch may be 4 MiB while rounds are slow | At 1 MiB and 300 ms, four peers gave a third of what devices wrote |

**What is left.** A node whose thread is too slow for its shards' ordinary appends stays behind on its last shards. Slices would give it more cores.

**The fix was not run at that size, nor with one slow node on real processes.** Four real nodes on a host that gave them two or three cores fell 75 s behind, through a pause and a kill, and then drained. That shows no more than that it recovers.

**Tests.** `RejoiningTest.soIsOneThatHasLaggedAndMissedTheWritesOfManyStreams`, `FetchSizeTest`.
