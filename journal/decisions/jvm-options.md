# The JVM's share of the on-call load

**Problem.** At half the on-call load on one 32-core machine, the five recorders' collectors took 2.1 to 3.7 cores and their compilers 1.2 to 1.7. Most nodes had one to four full collections of 1.2 to 2.7 s in a run.
With one node dead, a second that stops holds up its quorums, so those were most of the acknowledgements over a second. The simulator took 7.5 cores, and stalled while ZGC committed its heap.

**Chosen.** Nodes stay on G1, and keep a quarter of the heap in reserve. The simulator moves from ZGC to G1, with a heap that is touched before the run. No compiler option gained anything that could be seen.

## How it was measured

`experiments/jvm-options/compare` gives each node of one run its own options, so all meet the same load and the same host. Whole runs differ far more than that: unchanged code refused 751 questions in one and none in the next.
It has two flaws. Clients send fewer questions to a slow node, and one bad node slows the rest. Cores are a node's, from 20 s on. [The runs](../runs/oncall-half-load-jvm-options.md) have the cluster's figures.

## The nodes' collector

075b8ad1, the first 100 s, heaps of 6 GiB. Each group is one run, and only rows within a group compare.

| Run | Options | Collector's cores | Pauses: number, median and longest in ms | |
|---|---|--:|---|---|
| 1 | G1 | 0.44 | 116, 95, 353 | The run was overloaded |
| | ZGC | 1.36 | | About 1,800 allocation stalls |
| | Generational Shenandoah | 1.03 | 449, 0, 331 | 4 degenerated or full |
| | Parallel, 2 GiB young | 0.30 | 124, 76, 1,531 | 7 full |
| | G1, 3 threads for 6 | 0.46 | 163, 109, 355 | Stopped for 19.7 s against 11.8 |
| 2 | G1 | 0.37 | 77, 96, 314 | |
| | Tenuring at 0 | 0.50 | 96, 88, 219 | |
| | Tenuring at 4 | 0.35 | 87, 100, 292 | |
| | Young of at least 30%, regions of 16 MiB, marking from 62% | 0.32 | 73, 104, 369 | |
| 3 | G1 | 0.35 | 80, 96, 228 | |
| | A heap of 10 GiB | 0.23 | 45, 117, 363 | 12 GB resident, and a node may have 8 |
| | No huge pages | 0.37 | 76, 103, 261 | Its other threads took 3.8 cores against 3.6 |
| 4 | ZGC with 7 GiB on all five | 0.81 to 0.87 | | 46 to 292 stalls each, and 9.5 GB resident |

ZGC has no compressed references, and its heap is shared memory, which gets no huge pages by default. It does not fit a node of 8 GiB.

eeab82d4, the whole scenario, four runs. The node that was killed is left out.

| Options | Collector's cores | Median pause, ms | Full collections a run |
|---|---|---|---|
| The heap touched at the start | 0.45 to 0.60 | 76 to 90 | 1 to 4 |
| And 12 threads for 6 | 0.59, 0.64 | 59, 55 | 2, 2 |
| And no concurrent refinement | 0.47 to 0.62 | 75 to 89 | 0 to 2 |
| Unchanged, in two other runs | 0.48 to 0.58 | 77 to 97 | 0 to 3 |

**None of these touched the full collections.** The collector's log showed why. G1 lets the young generation eat half of its reserve of 10%, so about 300 MiB were free before each collection.
When a burst's survivors did not fit, the whole young generation was kept as old, and a full collection followed, with only 2.3 GB live.

c05faec3, the whole scenario, two runs, with a reserve of 25%. That commit also promotes less, so the reserve's own share of the gain is not known.

| Options | Collector's cores | Median pause, ms | Failed evacuations | Full collections |
|---|---|---|---|---|
| Before, at eeab82d4, in 30 nodes' runs | 0.45 to 0.64 | 55 to 97 | 1 to 32 | 0 to 4; some in 25 |
| The reserve alone, chosen | 0.43 | 53 | 4 | 0 |
| Young of at most 25%, a reserve of 20% | 0.37 | 44 | 0 | 0 |
| Tenuring at 4 | 0.43, 0.44 | 64, 73 | 0, 3 | 0 |
| Regions of 16 MiB | 0.40, 0.44 | 54, 53 | 0, 0 | 0 |
| Marking from 65% | 0.28, 0.31 | 50, 50 | 1, 5 | 0, **1** of 2.2 s |

Later marking spares 0.6 cores in all, but had the only full collection, on the node that had been paused. One such pause costs more than those cores. The cap on the young generation looks a little better in its one sample, but is an experimental option.

## The compilers

| Options | Compilers' cores | Other threads' cores | Beside unchanged nodes with |
|---|--:|--:|---|
| 4 threads for 2 | 0.41 | 3.78 | 0.44 and 3.71 |
| And default inlining | 0.91 | 3.81 | The same |
| The first compiler alone | 0.02 | 4.08 | The same |
| Second tier's thresholds four times higher | 0.38 | 3.79 | 0.44 and 3.60 |
| Half the inlining | 0.29 | 3.92 | The same |
| Second tier's thresholds a third as high, whole runs | 0.29 to 0.31 | 2.59 to 2.79 | 0.26 to 0.28 and 2.55 to 2.86 |
| No speculation (`PerMethodTrapLimit=0`), four whole runs | 0.20 to 0.22 | 3.05 to 3.34 | 0.27 to 0.30 and 2.66 to 3.20 |

What the compilers spare, the code spends. **Wrong guess:** that one optimizing thread had a backlog. With more it did the same work.
Measured by a question's own CPU, [lower thresholds do gain](cold-code.md), and nodes now have them.

## The simulator

eeab82d4, two whole runs each, in turn.

| | Cores | Of them changes; traffic | Behind by, s | Pauses |
|---|---|---|---|---|
| ZGC | 7.6, 7.9 | 2.3, 2.1; 3.7, 3.6 | 37 on a busy host, 8.4 | None |
| ZGC, 24 GiB touched at the start | 7.6, 7.5 | 2.1, 2.1; 3.5, 3.5 | 7.0, 8.9 | None |
| G1, 18 GiB touched at the start, chosen | 6.6, 6.2 | 1.7, 1.6; 3.2, 3.0 | 8.2, 6.0 | 21 to 24, of about 100 ms |

In one shorter run each, Parallel paused for 1.1 s and generational Shenandoah for 0.9 s.
This reverses [an earlier choice](room-to-measure.md). The agents live in that process, so G1's pauses count in acknowledgements: they stop it for 1% of the time, which matters once the p99 nears 100 ms.
The launcher cannot know the scenario's size, so a small run also takes an eighth of the machine's memory, unless `-Xmx` says less.

## A second look: ahead-of-time profiles, and shorter pauses

**Problem.** At full load on one machine, bd8620bc's recorders spent 2.0 cores compiling and 3.4 collecting, and were stopped for 18% of the time. The aim was to halve that with options. It was missed.

**Chosen.** Full-size nodes that share a machine pause with half of its cores, 16 threads for 6. That stops them for 30% less time, and costs about 0.02 cores a node.
A node with a machine to itself already pauses with all of it.

16a35627, the first 88 s at 0.7 of the load, six runs. Each run had all five sets, and the sets moved on by a node each time. Cores are a node's mean, and the ranges are over the runs.

| Options | Collector's cores | Stopped, s, in each run | Compilers' cores | Other threads' cores |
|---|--:|---|---|--:|
| Unchanged | 0.18 | 3.4, 5.2, 4.4, 3.0, 5.7, 3.1 | 0.42 to 0.53 | 2.86 |
| 16 threads in a pause, and still 2 to mark, chosen | 0.20 | **2.7, 4.0, 2.9, 1.9, 3.4, 2.5** | 0.47 to 0.55 | 2.96 |
| An ahead-of-time cache, trained on this very scenario | 0.21 | 3.4, 7.1, 4.3, 2.7, 6.1, 3.4 | **0.26 to 0.39** | 2.83 |
| Less profiling while the optimizing compiler is behind | 0.19 | 3.1, 6.0, 4.6, 2.8, 5.4, 3.0 | 0.42 to 0.53 | 2.84 |
| Marking from 65%, and a pause goal of 500 ms | **0.15** | 3.5, 5.9, 4.1, 2.8, 4.7, 2.7 | 0.44 to 0.52 | 2.85 |

The chosen node's other threads take more, probably because clients send more questions to a quicker node. No gain for the whole cluster was shown: the runs' median waits were 49 to 238 ms on the same code.
Later marking spares 0.17 cores in all, which still does not pay for the full collection that it risked above.

07b5697, the first 100 s at half the load, one run each, with all nodes alike. The host took up to 1.6 cores from the middle four, so only the ratio compares, and it roughly.

| Options | Compilers' cores for each of the other threads' | Questions' cores | Wait p50, ms | The host took, cores |
|---|--:|--:|--:|--:|
| Unchanged, first and last | 0.165, 0.164 | 2.7, 2.5 | 36, 32 | 0.2, 0.0 |
| A cache trained on this very scenario | 0.104 | 4.2 | 89 | 1.6 |
| A cache trained for 45 s on 400 switches | 0.152 | 4.4 | 123 | 1.2 |
| Questions, HTTP and JSON in the first compiler alone | 0.086 | 4.4 | 57 | 0.9 |
| Fewer loop passes, and no type speculation | 0.167 | 3.6 | 85 | 0.6 |

**The cache is not used.** Trained on the job itself it spares 0.8 cores in all, and the code runs no faster for it. No user has that before the first start.
A rehearsal that a build could afford spared a fifth as much, for 45 s and about 165 MB. A node could record its own profile for its next start, but JDK 25 writes one only at a clean exit, and it fits one build, so neither a crash nor an upgrade would gain.
A restarted node's catching up with a cache was not measured. `experiments/jvm-options/ahead-of-time.patch` has the trials.

**Wrong guess:** that the collector's 3.4 cores were a cost to tune. Unsaturated, five nodes' collectors take 0.5 cores at half the load and 0.9 at 0.7. In the collapse, 3.9 GB stayed after each collection, which is over the
threshold for marking, so marking never stopped and the young generation shrank. That is an effect of overload, which then feeds it.

## Not tried

Thread priorities, which need root to be raised. A node with a machine of 8 cores to itself: the reserve is a share of the heap, and no default counts threads.
