# Scaling to forty recorders, at 8a6f2db

The runs on this page are from before release 0.1.0. [Performance](../../docs/performance.md) has the figures of later code.

At half of Tallgrass's load for each five recorders, recording grows in proportion up to 40 nodes, and every answer is right with one
killed. Questions get slower with size. At the full load, 5 nodes hold and 20 do not.

## The curve

```sh
fabricwise sim run scenarios/tenfold.yaml --zones 4 --load 0.5 --cluster bed --hosts hosts.txt --share 0
```

Each zone has 6,000 switches and 5 recorders. There are 100 questions a second at every size, and one recorder is killed at peak.
See the [test bed](../../docs/test-bed.md#sizes).

![At half load, changes rise in line with the recorders, cores for each stay near two, acknowledgements stay under 90 ms, and questions slow down](scaling.svg)

| Load | Recorders | Simulator hosts | Changes a second | Packets a second | Recorder cores | Acknowledgement, p99 | Wait, p50 | Wait, p99 | Right | Incomplete |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Half | 5 | 3 | 204,000 | 20 million | 8 | 57 ms | 29 ms | 80 ms | 6,472 | 0 |
| Half | 10 | 7 | 407,000 | 40 million | 22 | 76 ms | 78 ms | 259 ms | 6,512 | 0 |
| Half | 20 | 14 | 815,000 | 80 million | 48 | 84 ms | 139 ms | 393 ms | 6,540 | 0 |
| Half | 40 | 32 | 1,630,000 | 160 million | 84 | 87 ms | 164 ms | 453 ms | 6,521 | 0 |
| Full | 5 | 8 | 404,000 | 40 million | 14 | 118 ms | 44 ms | 192 ms | 6,516 | 0 |
| Full | 20 | 32 | 1,611,000 | 160 million | 62 | 3.1 s | 362 ms | Endless | 5,596 | 960 |

No answer was wrong, and all that the simulators sent was acknowledged. Only the rows with 5 recorders met the scenario's 250 ms.

- At half load, a record takes 29 to 46% more CPU on 10 to 40 nodes than on 5, questions included. Among those three sizes it varies by 14%.
- With one zone no path crosses a core. A healthy pair in two zones takes 16,000 reads, and in one 2,500.
- At 40, the slowest simulator was up to 9 s behind its traffic, which the run reports as a violation. The mean rate was the planned one.
- At full load, 20 nodes kept up until the kill. Then the dead node's two successors kept losing each other's pings, and refused the
  shards that only they still held. Those devices lagged for the rest of the run. Pings now have [their own connection](../decisions/replication-protocol.md#which-nodes-are-up), but the run has not been repeated.

These are single runs of commit 8a6f2db, before release 0.1.0, on virtual machines with 8 cores (uneven in speed) and 32 GiB. Each recorder has a 6 GiB heap that is touched at its start.
TLS is on, and round trips take 2 ms or more. Cores are the recorder processes' from 22 to 44 s, from `/proc`. The machines' kernels and network tunnel took
0.5 to 1.1 more on each.

| CPU in the run with 40 recorders, of 8 cores | Our process | The whole machine, from inside | From its host |
|---|--:|--:|--:|
| The median of all 72 machines | 32% | 41% | 55% |
| The recorder that its host found busiest | 43% | 59% | 79% |

The host's figure includes its own work for the machine. The scenario as written, 4 million changes and 400 million packets a second, has not been run.

## Doubling under load

In the first row's run without the kill, five more nodes were added at 25 s. All 6,472 answers were right, every promise held, and
acknowledgements took 86 ms at p99. Waits took 413 ms at p99, and 1 s at worst, because of the first ten seconds after the nodes were added. From then on
the p99 was under 150 ms. The moves took 89 s, the last 30 of them after the load had ended.

`LargeClusterTest` doubles 5 and 10 simulated nodes under load, and requires that exactly the new nodes' copies move.

## Tallgrass on separate machines

| Machines | Load | Right | Wait, p50 and p99 | Acknowledgement, p99 |
|---|---|--:|--:|--:|
| 5 recorders and 4 simulators, as above | `tallgrass.yaml` as written | All 14,599 | 65 and 1,228 ms | 191 ms |
| 10 recorders of 4 cores, one simulator of 8 and 189 of one | A tenth, with 30 questions a second and 15 extra incidents | All 3,039 | 51 and 161 ms | 218 ms |

Both ran on older code than the curve, and missed the scenario's waits. In the second, a recorder was killed and five simulators were cut off from the recorders. Their
158 switches were reported as lagging. It has not been run on more than 200 machines.

## Sizing

The last row is extrapolated from the load on each node in the row above it. The others were run at commit 8a6f2db, and not with this release.

| Switches | Changes and packets a second | Nodes | Cores used on each | Give each |
|--:|---|--:|--:|---|
| 6,000 | 200,000 and 20 million | 5 | 1.6 | 4 cores, 12 GiB |
| 6,000 | 400,000 and 40 million | 5 | 2.7 | 8 cores, 12 GiB |
| 48,000 | 1.6 million and 160 million | 40 | 2.1 | 8 cores, 12 GiB |
| 60,000 | 4 million and 400 million | 100 | 2 to 3 | 8 cores, 12 GiB |

With a 6 GiB heap, a node's resident memory was 7.8 to 8.4 GB at every size. Leave half of the cores free: the others take over a lost node's work,
and then feed it when it returns. Four cores, one of them taken by the tunnel, were too few for the second row.

Disk, for three copies, is the sum of these. Divide it by the nodes, less one, and set the [budgets](../../docs/storage.md#retention) to match.

| Kept | Bytes | At 400,000 changes, 40 million packets and a million active pairs |
|---|---|---|
| Changes | 55 for each | 1.9 TB a day at that rate throughout |
| Counts | [For each active pair](../../docs/storage.md#how-far-back-counts-go) | 2 TB a day |
| Packets | 7.8 for each | 1.1 TB an hour |

## What still grows faster than the cluster

| Thing | Grows with | Size |
|---|---|---|
| A question's calls | Its rounds times the nodes that it reads from, which are a third of all | 21, 74, 134 and 192 ms of CPU on 5, 10, 20 and 40 nodes, without the network's threads |
| Connections between nodes | Nodes squared | Each node keeps two to every other, for pings and [the feed](../../docs/architecture.md#the-feed), and one to each that it reads from |
| Pings after a failure or a new map | Nodes squared, once | At rest a node sends 60 a second at any size, and more once growth has given it more [neighbours](../decisions/replication-protocol.md#which-nodes-are-up) |
| `status` | Devices | 0.5 s and 7 MB for 48,000 |
| Unevenness | Fewer of the 256 shards on each node | 19 or 20 each on 40 nodes. A cluster cannot use more than 768 |
