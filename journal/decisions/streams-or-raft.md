# Leaderless streams against a Raft group for each shard

**Problem.** Every record needs three copies, and a dead node must not hold up acknowledgements. The design chose streams
without a leader from a throw-away test with 64 KB entries. This is the same choice on the fabric's own records.

**Method.** `experiments/run copying 10 streams 10 streams 10 streams 64`. Five JVMs on loopback get the
[same tape](../runs/peers.md#the-records): 44,000 records and 6.1 MB a second, a tenth of Tallgrass, in a batch every 10 ms.
After 15 s of warming up, 20 s are measured. Then one node is killed, and the next 5 s are measured from the moment that it has gone.

One side is the whole recorder: TLS, checks, journal, blocks and index. The other is Ratis 3.3.0 with a synced log, its default
election timeouts of 150 to 300 ms, no TLS, and a state machine that throws everything away. Neither gets idle devices' marks.
The runs are in the order in which they were made, on 32 shared cores.

| Side | CPU, ms a megabyte | Acknowledgement p50 | p99 | Longest wait after the kill | Machine's load |
|---|--:|--:|--:|--:|--:|
| 10 groups | 871 | 4.3 ms | 22 ms | 287 ms | 23 |
| Streams | 315 | 9.6 ms | 21 ms | 130 ms | 39 |
| 10 groups | 739 | 7.9 ms | 34 ms | 256 ms | 39 |
| Streams | 317 | 17.6 ms | 51 ms | 250 ms | 69 |
| 10 groups | 593 | 18.5 ms | 74 ms | 231 ms | 98 |
| Streams | 288 | 13.2 ms | 44 ms | 140 ms | 62 |
| 64 groups | 1,173 | 43.3 ms | 114 ms | 536 ms | 106 |

**Choice.** Streams. The whole recorder takes less than half the CPU that the bare logs of ten groups take, and a quarter of that of 64. The product has 256
shards, which was not run. A frame carries all the shards of a node under one sync, while each group has its own entry, calls and log.

**What the numbers do not show.** With all nodes up, the waits follow the machine's load, and neither side wins. Ratis had the better median
at the one load that both met.

**Wrong guesses.**

- The earlier test gave Ratis 17 to 46 ms a megabyte. Here an entry is about 6 KB with ten groups, so the cost is for each entry and not for each byte.
  Both sides should cost less a megabyte at the full rate.
- With no election, the kill should have cost the streams nothing. It cost 130 to 250 ms, against 39 to 115 ms for the worst wait before it.
  The cause was not traced. The sender here has one frame in flight for each node and resends only on a closed socket or a refusal, so the figure is not the agent's.

A paused node, whose sockets stay open, was not tried.
