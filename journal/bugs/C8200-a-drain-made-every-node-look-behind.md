# C8200: a drain made every node look behind

**Found by** a model reading the uses of `caughtUp` after [C6502](C6502-a-drain-left-no-node-to-answer-from-memory.md). A drain at full size then showed all five nodes as `catching_up`.

**How it showed.** By the code, for as long as shards moved:

- `shards_unavailable` counted nearly all shards, so a drain of over 30 s would page.
- The receivers judged no device, so `devices_lagging` and `devices_with_gaps` were 0.
- Reads went first to the one node that had caught up, which was the one being drained.

**Cause.** One flag said whether a node had anything to copy.

**Fix.** A node that lacks only shards which are moving to it names them in its pings. `status`, the gauges and the order of reads go by that. Sweeps, `/ready` and `node restart` still need a node that lacks nothing.

**Tests.** `ByShardTest.aNodeThatTakesAShardOver*` and `ReplicasTest.aNodeThatTakesShardsOver*`. The gauges have no test of their own.

**Cost.** A new node is `up` while it is being filled. `node list` shows its shards on their way.
