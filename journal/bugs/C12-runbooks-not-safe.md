# C12: runbooks and alerts were not safe as written

**Found by** a model reviewing release 0.1.0.

**How it showed.** Two restarts at once both stopped. `/ready` gave 200 while catching up. The advice of `DiskFilling` made a node exit 2. A node that never started counted towards the majority. Two slow chunked uploads turned away all loads. `FABRICWISE_JAVA_OPTS` did not reach local nodes.

**Cause.** A stop rested on what the last pings had said. An upload of unknown length was charged 16 MiB from its first byte.

**Fix.** `StopClaim`: a node says in its pings that it is stopping, and needs each neighbour's answer that it is not. `/ready` waits until the node has all that the live nodes can give. It first also waited for dead ones, which kept a sound node out of service for as long as another was down, so it now leaves a dead node to its own probe. The alert names all three ages. `BodyCharge` charges a body as it arrives. `cluster up`, `node add` and `node restart` pass the options on. For the majority, see [C29](C29-replaced-node-counts.md).

**Tests.** `StopTest`, `BodyChargeTest`, `RunbookTest`, `LocalNodesTest`.

**Cost.** A planned stop takes one more round of pings. Nodes of 0.1.0 do not object to a stop.
