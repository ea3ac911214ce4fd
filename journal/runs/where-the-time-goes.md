# Where the main job's time goes

## The questions, written before the runs

The development machine's cores are shared, so it cannot run `scenarios/oncall.yaml` at its size.

1. On one idle machine of 32 cores, at half and full load: which threads take the cores in each phase, and why are the slowest 1% of questions and acknowledgements slow? One machine answers it.
2. At full load that machine is saturated, which hides what recorders wait for. With five recorders of 8 cores on their own machines, and the simulator elsewhere: are they still busy, or do they wait, and for what?

**Method.** `experiments/waits/` ([how](../../docs/development.md#where-a-live-runs-time-goes)), on fresh AMD EPYC virtual machines: one of 32 cores and 64 GiB, or eleven of 8 cores and 32 GiB.
Each row is one run, with the flight recorder and async-profiler on, whose own cost was not measured. Machines of one size differ by a third or more. Between machines, traffic
goes through tunnels that take about a core of each, with round trips of 3 ms.

## cc85c469: full size on one machine

The job is paced, so it always lasts 240 s. What can be set beside a limit is the cores that it takes, and each wait. The limits are estimates.

| | Took | Limit | How the limit was counted |
|---|--:|--:|---|
| Recorders' cores | 18.4, for 44% of the changes and 88% of the packets | 2.3 | 1.9 to [record](../decisions/direct-links.md); five indexes at 100 ns a record, 0.25; questions, 0.1 |
| The simulator's cores | 10.4, for the same | 2.5 and the fabric's own work | The agent's targets: 50 ns a packet, and 1 µs a record |
| A question: typical; slowest 1% | 606 ms; never answered | 1.5 ms | [1.1 ms of CPU](../decisions/the-rest-of-a-question.md), and two round trips |
| An acknowledgement: typical; slowest 1% | 194 ms; 1,123 ms | 6 ms | The agent's 5 ms between frames, two round trips, and a sync of 0.6 ms |
| The first load, with the start | 78 s | 4 s | 37 million entries, three copies, [1.2 µs each](costs-of-parts.md#the-store), on 32 cores |
| A killed node's return: serving; caught up | 28 s; 109 s | 5 s; 20 s | [The disk that the nodes share](../decisions/catching-up-in-seconds.md) |

All nodes record in step, so none finishes a phase before another. The tail is in the requests, which are given instead. Times are ms, and of right answers only.

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Not right | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|--:|---|---|---|--:|
| First load | 78 | | | | 19.2, 3.6, 0.5, 8.8 | 447; 381 | 45% |
| Warm-up | 40 | 313, 959, 1,828, 2,554 | 480 | 48, 244, 297 | 18.4, 4.4, 0.5, 8.6 | 263; 234 | 49% |
| Steady | 68 | 276, 1,879, 3,878, 5,916 | 0 | 135, 301, 436 | 27.7, 2.1, 0.3, 1.7 | 561; 622 | 65% |
| Storms | 11 | 1,333, 4,058, 5,313, 6,018 | 0 | 125, 277, 461 | 28.5, 2.1, 0.3, 1.5 | 554; 601 | 66% |
| One dead | 40 | 240, 2,743, 5,208, 5,619 | 0 | 180, 410, 484 | 27.5, 2.0, 0.3, 2.2 | 445; 506 | 57% |
| Returning | 59 | 822, 2,289, 4,957, 8,237 | 224 | 275, 518, 664 | 27.9, 2.1, 0.2, 1.6 | 457; 486 | 59% |
| One paused | 12 | 2,627, 5,007, 6,340, 7,544 | 619 | 262, 496, 652 | 29.1, 1.5, 0.1, 1.3 | 210; 250 | 43% |
| Resumed | 10 | 1,141, 3,414, 4,955, 6,486 | 299 | 471, 783, 963 | 29.0, 1.7, 0.1, 1.2 | 317; 337 | 51% |

Sending is within the kernel's cores and the network threads' 2.2. The storm of 700 questions at 118 s had 50%, 90% and all of its answers after 3.8, 6.4 and 7.5 s; its limit is the 2 s over which it arrives.

**The machine was busy.** In the steady phase 55 more threads wanted a core. Questions took 4.5 cores, the collector 2.1, the replication loops 2.0, the feed 1.8, the compilers 1.6, and sealing and indexing 1.3.
Recorders allocated 6 GB a second and were stopped for 11% of the time. A request waited 247 ms for a thread and was on it for 221: 41 computing, 73 in rounds to peers, 26 stopped, and the rest waiting for a core or a lock.

**Why the last were last.**

| Who | Why | Evidence |
|---|---|---|
| The slowest 1% of questions | More work: a storm's questions cost as much as any other, and were refused and asked again | At least 191 of about 200 were in the storms; 4.5 of their 5.5 s were outside any one request |
| 480 incomplete answers at 30 to 37 s | The simulator's collector grew its heap then, and a virtual machine touches new memory slowly | At half load, 1 to 1.8 cores were in `fallocate` in just such seconds, partly under an agent's lock |
| The slowest acknowledgements | A node stopped for a full collection while another was down | At half load, the young generation grew to 3.6 GB and its survivors did not fit: 5,886 MiB before a collection, 5,934 after, and 2,344 after the full one |
| The returning node | It starts on one thread, and then loads its index while it answers | 6,118 devices "not loaded" at half load, and 5.6 rounds a question in place of 2 |

One answer was graded wrong: `pinned` named the failed link alone, without the pinned route. The simulator's changes were up to 125 s behind. It is not known which side erred.

## Every run

| Commit | Where | Load | Refused; incomplete; wrong, of about 21,700 | Wait p50; p99, ms | Acknowledgement p99, ms | Recorded | Simulator behind, s | Recorders' cores |
|---|---|---|---|---|--:|--:|--:|--:|
| 075b8ad1 | One machine | Half | 6,737; 345; 0 | 897; endless | 24,789 | 66% | 96 | 20.9 |
| 41cd15d6 | Five and six | Full | 14,676; 2,729; 10 | Endless | 31,474 | 16% | 60 | 26.3 when steady |
| cc85c469 | One machine | Half | 190; 328; 0 | 157; 7,836 | 3,066 | 95% | 16 | 18.6 |
| cc85c469 | One machine | Full | 1,025; 596; 1 | 606; endless | 1,123 | 90% | 125 | 18.4 |

**On their own machines, at 41cd15d6, recorders waited.** With one dead, each of the others had 2.7 idle cores, and the p99 of acknowledgements grew by a second each second. Third replicas had been copying since
60 s, so probably they were too far behind to give the second vote. A question made 12 checks with peers, each of over half a second. The ten wrong grades were of one pair, whose drops were counted in a second before its deny was recorded.
By the code, a simulator that is behind does that: it takes a train from another host through the present tables. That was not reproduced.
