# Many agents send seldom, and each to one node

**Problem.** [A thousand agents](../runs/a-thousand-machines.md) failed at a quarter of the load (K6884). A frame costs a recorder about 55 µs, as much as dozens of records, and a small agent's frames held one record or mark each.
The nodes asked for 15 ms between frames at most, which a small agent never reached.

## Options

Counted with 104 separate agents of six switches, each with a thousandth of a quarter of the load (111 records a second), against five pretended nodes that ask for the spacing of a thousand agents and answer in 10 ms. One run of 12 s each.

| Frames a second, for each agent | Changes | Counts | Packets | Empty | All | Acknowledgement p50, p99, ms | A state mark's age when it is replaced, p99, ms |
|---|--:|--:|--:|--:|--:|---|--:|
| 15 ms, as before | 71.5 | 17.7 | 10.2 | 3.3 | 103 | 14, 29 | 257 |
| 250 ms on each link | 14.1 | 12.8 | 9.1 | 1.8 | 38 | 223, 264 | 257 |
| **The same, and all through one node** | 4.0 | 3.6 | 3.2 | 5.4 | 16 | 221, 264 | 261 |

Against five real recorders, 1,000 agents of six devices sent 14.9 frames a second each. At 20 changes a second each, acknowledgements took 215 ms, and 350 at p99.

| Not built | Why |
|---|---|
| Longer spacings for counts and packets | Packets' marks are already 1.9 s old, and a device is lagging at 3 |
| Each device to the agent's favourite among its three replicas | No relaying, but 2.35 links on average, or about 30 frames (computed) |
| One connection for each agent | Changes would queue behind packets, and the protocol would change |

## What is there

- A node asks for 100 µs for each link, up to 250 ms. An agent has about three links to it, so up to 15 agents the spacing is under one poll, and nothing changes.
- A frame leaves sooner if it has 64 entries or 128 KiB, or a claim, or a caller waits in the agent.
- From 50 ms, an agent with at most 32 shards sends all to the healthy node that holds most of them, which relays the rest. An [earlier try](flat-batches.md#many-agents) of that lost, when frames came every 15 ms. Its gain in CPU was not measured alone.
- A frame is late only after half a spacing, since it would wait as long at another node.
- A reader of changes no longer sleeps between looks. Small frames gather for a tenth of the spacing, up to 15 ms.
- While it has a healthy node, an agent spreads its return to another over 32 spacings. A thousand agents had tried a dead node 6,000 times a second; 240 now try 490 times, where 2,900 are computed for before.

The protocol is the same. Agents of 7e1790c take the spacing as 30 ms at most. 120 of them ran against three new recorders, and 120 new agents against three of 7e1790c. Every change was acknowledged.

**What it costs.** An acknowledgement waits for up to the spacing more: 30 ms with a hundred agents, and 250 from 830. Counts' marks are up to 490 ms old, and were 250.

## On a real cluster

260 agents, five recorders and the simulator shared 8 cores, which both runs filled. There were 15,000 changes a second, and the spacing was 78 ms. One run each; both held, with all 204 answers right.

| | Before | After |
|---|--:|--:|
| The recorders' readers of changes and blocks, cores | 1.3 | 1.0 |
| Acknowledgement p50, p99, ms | 175, 1,091 | 133, 746 |
| Wait p50, p99, ms | 182, 825 | 118, 620 |

**Wrong guess:** that an agent sent 200 frames a second, and that spacing alone would leave a fifth. It sent 103, and spacing left 37%.

## A thousand agents on eleven machines

The question: does a quarter of oncall.yaml hold with 1,000 agents, and with a fifth of the frames? Each had its own connections, in six processes on six hosts, against five recorders. All machines had 8 cores. These are single runs.

| | e7ffd55b, ended at 75 s | 36eb570b, on the same machines | 8beaa1d08, on quicker ones |
|---|--:|--:|--:|
| Frames a second, at 50 to 70 s | 94,330 | 16,770 | Not counted |
| Recorders' cores, at 40 to 75 s | 13.5 | 10.6 | Not counted |
| Acknowledgement p50, p99, ms | 34, 162, in the median second | 228, 1,345 | 223, 307 |
| Wait p50, p99, ms | 31, 140, at 40 to 75 s | 25, 560 | 18, 107 |
| Incomplete, of 21,655 | | 161, just after the kill | 0 |

**The last run held,** through the kill and the pause. In the one before, a survivor's host took 4.5 of its cores at the kill. Agents on a thousand machines were not run again.

## What stands in the way

**Starved machines.** Two trials with 1,000 agents, five recorders and a kill shared six cores with other work, and both went badly:

- In the first, before returns were spread, acknowledgements reached 6 s as the killed node returned, and 20,000 changes were still unacknowledged 30 s after the last.
- In the second, which opened 50 agents at a time and not 20, connections were given up and reopened about 1,000 times a second from the start. Nothing was acknowledged in its last 75 s.

All of those agents shared six network threads, so the queue of handshakes may have been theirs. That is not proved. A link that is silent for 8 s is always reopened, so a node whose handshakes queue for longer may never recover.
With 240 agents, every change was acknowledged through the kill and the return. The next step is fewer connections: an agent that uses one node still opens 15, where 7 would do.
