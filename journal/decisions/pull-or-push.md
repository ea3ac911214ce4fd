# Walking from the asked node, or pushing the walk to the data

**Problem.** A proof of 335 vertices lies on 47 devices, and so on every recorder. Each dependent fetch is a round trip.

**Method.** `experiments/run walks 5 50` walks the [1,000 large proofs](../runs/peers.md#the-walks) in three ways, alternately, three times each, and checks the vertices.
It is a model: the product's placement and the real graph, with a thread for each node and 0.25 ms for each message between two. It has no sockets, disks or caches, and no node fails.
The counts of the fetched ways are exact. The waits were taken at a load of 47 to 61 on 32 cores.

| Nodes | Way | Round trips | Messages | Records read | p50, ms | p99, ms |
|--:|---|--:|--:|--:|--:|--:|
| 5 | A level at a time | 5.2 | 17 | 336 | 4.4 to 5.2 | 7.7 to 14.0 |
| 5 | The same, with the ancestors that each node holds (chosen) | 2.5 | 7 | 375 | 3.1 to 3.2 | 6.2 to 8.7 |
| 5 | Pushed from node to node | 1.9 | 13 | 402 | 2.2 to 2.5 | 3.7 to 8.8 |
| 50 | A level at a time | 5.9 | 129 | 336 | 6.4 to 7.4 | 14.9 to 20.1 |
| 50 | With ancestors | 4.9 | 81 | 354 | 4.3 to 6.6 | 10.9 to 16.9 |
| 50 | Pushed | 3.0 | 340 | 349 | 2.6 to 4.0 | 6.8 to 11.3 |

A pushed walk's round trips are half of its longest chain of messages.

**Choice.** Fetch from the asked node, with ancestors. Pushing is faster, but on five nodes by 0.6 of a round trip and under 1 ms, in a real walk that takes
about 20. In return every node would keep state for each walk, and a message lost with a dead node would be one that the asked node never sent, so it could not hedge it.
Diagnosis also decides between fetches what to read next, so only its last step could be pushed.

**When to look again.** Ancestors halve the round trips because each of five nodes holds three fifths of the devices. On 50 they save one in six, and pushing saves two more
for four times the messages.
