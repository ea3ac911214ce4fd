# C20: stalls under load

**Found by** a model reviewing release 0.1.0. **Still open.**

**How it showed.** At half of Tallgrass's load an emptied node had caught up only after 78 s. With another paused meanwhile, acknowledgements waited 16 s at p99. After one kill at full load, 20 nodes never recovered.

**Cause.** While a node refills, each of its shards has two voters, so a second fault stops them. For the collapse: pings shared a queue of 16 MiB with the data, and were dropped when it was full. Two nodes that were only behind took each other for dead, and refused the shards that needed both.

**What was done.** Pings and their answers now go ahead of that queue, and data never crowds them out. `PeerLinkTest` shows that. They still share the connection's window of 4 MiB.

**What was not.** Its effect was not measured: the scenario needs 32 idle cores, and there were six busy ones. Refills are as slow as before, and nothing slows a sender for its third replica.

**Cost.** A slow ping no longer shows a node that its own sending is behind.
