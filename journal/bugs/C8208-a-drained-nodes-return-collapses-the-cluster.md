# C8208: taking a drained node back collapses the cluster at full load

**Found by** a model running `margin.yaml` on five machines, once. **Open.**

**How it showed.** Nothing was refused through sweeps and a drain. Recorder-4 was taken back at 840 s, with 15 of its shards yet to leave, and a storm came at 858 s. Acknowledgements took 3 s at 870 s, 13 at 930 and 70 at the end, and 30 to 85% of questions were refused.

**Cause.** The other four nodes had run out of cores before the return. The drain gave them the load of five, while reads of the store grew dearer after a sweep. All of this is read from that run's profiles, and no second run has tested it.

## What gave way first

Cores in use on those four, of 32. The last column is the median second's.

| Seconds | | Questions | Peers' reads | Collector | Sweep | Copying | Ack p99, ms |
|---|---|---|---|---|---|---|---|
| 400-600 | Before the drain | 2.2 | 0.5 | 0.9 | 3.5 | 0 | 102 |
| 600-700 | Drain | 3.5 | 1.2 | 2.2 | 2.0 | 1.5 | 680 |
| 700-790 | | 3.4 | 1.7 | 2.3 | 2.0 | 1.4 | 524 |
| 790-810 | | 3.6 | 3.1 | 2.5 | 1.7 | 0.6 | 403 |
| 810-820 | | 2.5 | 1.6 | 1.4 | 3.2 | 0.6 | 514 |
| 830-835 | | 4.8 | 5.0 | 2.0 | 1.3 | 0.4 | 983 |
| 835-840 | | 4.6 | 5.9 | 3.7 | 0.7 | 0.5 | 1,262 |
| 850-858 | Taken back | 4.4 | 6.6 | 4.4 | 0.4 | 0.4 | 1,516 |
| 870-885 | After the storm | 5.4 | 5.5 | 5.0 | 0.3 | 0.5 | 3,934 |

At 835 to 840 s each had 0.3 to 0.7 idle cores, and 450 to 900 devices were late in its feed. Packets were recorded at 37 million a second of 40, and at 26 just before 850 s. The first refusal came at 874 s.

Three quarters of peers' reads were selects of state (`StateReader.newestFirst`). On all five nodes, for peers and for their own questions:

| 20 s from | 400 | 500 | 520 | 560 | 700 | 760 | 820 | 840 |
|---|---|---|---|---|---|---|---|---|
| Cores in selects | 0.4 | 0.6 | 1.3 | 2.0 | 2.2 | 3.8 | 5.0 | 6.6 |
| Reads of all kinds, thousands a second | 7.5 | 8.1 | 10.0 | 11.6 | 13.0 | 12.6 | 17.7 | 20.7 |

- **The rise began at 520 s, on every node, before any shard moved.** The second sweep then began to rewrite blocks, and `PathHistory.belowFloors` first shows in the profile. It made 27 to 37% of the record fetches of questions' own selects, and `PairCounts` about 30%.
- **The time goes into fetching blocks.** `StateReader.record` rose from 0.1 cores to 4.5, and decompression within selects from none to 1.1. That suggests that the cache of decoded blocks no longer held what was read. Its misses were not recorded.
- **That sweep did not end during the run.** It took 6 to 8 cores before the drain, and 2 to 4 during it.

## What kept it down

Late acknowledgements make the feed's word late. Questions then read the store and wait for checks, which takes the cores that recording needs.

| Seconds | 600-840 | 840-900 | 900-960 | 960-1080 |
|---|---|---|---|---|
| Rounds of a request | 3.1 | 5.6 | 21 | 38 |
| Its own thread's CPU, ms | 37 | 55 | 82 | 124 |
| Collector, cores on all five | 2.6 | 4.7 | 4.6 | 4.6 |
| Full collections | 0 | 2 | 2 | 13 |

So refusing freed little. Half as many requests ran at 930 s as at 840 s, and questions and peers' reads still took 8 cores of the four, down from 10.
The heap gave way later. The first full collections were at 886 and 893 s, and peers took each for a node that did not answer. What filled the heap is not known.

## What it was not

- **The returning node.** It had 2.3 to 3.9 idle cores from 840 s on, and no full collection. It spent 0.3 cores at most on copying and 0.1 on peers' reads. The first guesses were that it took work while its cores were full, or votes that it could not keep up with. Nothing supports them, and one reader for every move would not help.
- **Stolen cores.** From 700 to 960 s a node lost 0.5 at most, but for 0.8 on one in the 8 s before the storm.
- **Copying,** which took under a core in all from 790 s on. [Judging a node by shard](../decisions/a-node-is-judged-by-shard.md) plays an indirect part: a drain at this load now gets somewhere, and so leaves four nodes with all of it. The code from before those changes was not run on this scenario.

The return brought no relief either. At 1,070 s recorder-4 had 61 shards, 32 of them still moving.

## Done, and to try

`Stub` now parses a sweep's `forgot` text once. That was 32% of the sweep's time during the drain, or about a core. `StubTest` holds it. The gain has not been measured, and it will not end this bug alone.

1. Count the decoded blocks' misses and the records that each select opens, before and after a sweep. Then make selects below a floor cheap.
2. Admit questions by the delay of acknowledgements too, and count what they cost peers.
3. Put off a sweep's rewriting while shards move.

## Not explained

- The median acknowledgement rose from 34 to 230 ms as the drain began, with a core still idle on each node.
- After the kill, two nodes logged that they kept shards of which recorder-0 lacked records.
- At 1,319 s, after the load, recorder-0 dropped out of a sweep with `Key[type=RUN, stream=1968, number=5, part=0] is missing`. That is the header of an index run. Shards were leaving that node, so the stream may have been deleted under the sweep.

**Test.** `checks/known-bugs/C8208-*`, which has not been run. The drain and the return are steps of `experiments/margin`.
