# C46: a node stopped for a restart beside one that had been paused

**Found by** a model testing the operator's tools.

**How it showed.** Node c was paused while 4,000 devices were recorded. One to three seconds after it resumed, every `/ready` gave 200 and a accepted a planned stop, while c held a quarter of the devices.

**Cause.** The fix of [C30](C30-restart-beside-a-cut-off-node.md) compares all shards after a peer has been away. A paused node sees no peer go.

**Fix.** Each ping lists the nodes that its sender takes for down. A node that finds itself there treats that peer as away. Watching its own clock would have missed a machine that was frozen.

**Test.** `StopTest.norOneThatWasPaused`, with and without its clocks. Both failed before.

**Cost.** A new field, `Ping.down`. After a pause a node is ready only once it has compared all its streams, at 5,000 a second.
