# The speed work after e7ffd55

The aim was margin: no sweep, gap, drain or old window should make questions fall off a cliff. **Most of those cliffs are gone. The main job itself is not measurably faster, and it still collapses when a drain meets a sweep at the whole load.**
Source grew by about 5,800 lines.

## Aims and results

| Aim | Result |
|---|---|
| Nine scripts of cliffs pass | Eight do, each in one or two runs on its author's build: C6501 narrowly, and C6505 only on idle cores. C6502 still refuses 2,225 questions, for 2,405 |
| Half the load holds three times, with a p99 under 100 ms | It holds. The p99 is 153 to 279 ms, which cannot be told from 7e1790c's. On a quicker machine it was 86 and 88, and e7ffd55's 108 and 71 |
| The whole load holds on five recorders, with a p99 under 250 ms | [Two runs of three](where-the-time-goes.md#8beaa1d08-full-size-on-five-recorders): 127 ms, 230 ms, and 1,105 refused. e7ffd55 had 211 ms on quick machines and 612 on others |
| Twenty minutes of an operator's work refuse nothing | [Fourteen do](margin.md). Then 66% are refused ([C8208](../bugs/C8208-a-drained-nodes-return-collapses-the-cluster.md)), so the slow recorder and the kill were not measured |
| A thousand agents send a fifth of the frames, and a quarter of the load holds | 18%. It held in one run of two, on six hosts. Neither separate processes nor 200 hosts were tried |
| One tracer | [Not built as planned](../decisions/one-tracer.md). The index serves a switch table by table, and the path that reads the store stays |
| One budget for a question | For waits, yes. Memory still has two limits |

[What stands in the way](where-the-time-goes.md#what-stands-in-the-way) has the measurements. Each change's own gain is in its decision:
[cheap questions first](../decisions/cheap-questions-first.md), [memory through a sweep](../decisions/memory-through-a-sweep.md), [a node by shard](../decisions/a-node-is-judged-by-shard.md),
[many agents](../decisions/spacing-many-agents.md), [one round for a fault](../decisions/one-round-for-a-fault.md) and [lists by classes](../decisions/lists-by-classes.md). [Recording's CPU](../decisions/recordings-roofline.md) was not cut.

## Half the load on one machine

Each pair of rows ran alternately on one 32-core machine, with the same seed. A cell has the runs in order. No answer was wrong or refused in any.

| Machine | Commit | Wait p50, ms | Wait p99, ms | Acknowledgement p99, ms | Held |
|---|---|---|---|---|---|
| First | 7e1790c | 20.7; 19.3; 19.7 | 245; 209; 282 | 334; 353; 482 | 3 of 3 |
| | e7ffd55 | 19.9; 19.7; 19.9 | 144; 274; 169 | 566; 398; 238 | 3 of 3 |
| Second | 99627be1, admission alone | 29.8; 23.0; 21.7 | 2,786; 276; 171 | 1,230; 971; 951 | 2 of 3 |
| | d98a5e2a4, nearly all | 20.9; 22.4; 19.7 | 194; 333; 201 | 2,016; 1,279; 1,140 | **0 of 3** |
| Third | 7e1790c | 20.2; 20.9; 20.0 | 141; 301; 222 | 627; 342; 498 | 3 of 3 |
| | 36e44ec17, all but `Stub`'s cache | 20.1; 20.4; 19.6 | 209; 153; 279 | 334; 346; 369 | 3 of 3 |
| The developers', while idle | 36e44ec17, recorded; d44ba98 | 13.3; 13.6 | 86; 88 | 289; 355 | 2 of 2 |
| | e7ffd55 | 14.2; 12.9 | 108; 71 | 463; 140 | 2 of 2 |

**The second comparison is not explained.** Acknowledgements were slow in all six of its runs, and both of its commits have the new admission, so it had no control. Its virtual cores waited 3 to 739 s for their host, and its disk was not sampled. Three runs had 4, 174 and 2 answers that said devices lagged.
I first took it for a regression of admission. The third comparison, with the same admission, had acknowledgements as quick as the release's. So the machine is the likelier cause, but the new code may bear a slow machine worse.

On the third machine, 36e44ec17 served 5.3 to 5.9 s after a restart, caught up in 16 to 19 s, and took 12.0 to 12.5 cores. Its p99 with one node down was 303, 166 and 361 ms. The slowest reply of each run came in the storm at the kill.
In the recorded run, steady questions took 12 ms of CPU and queued for 0.4, with 17 cores idle. Compilers took 2.4 cores in storms, and questions 3.0. The slowest acknowledgements came in the same five seconds as syncs of 88 to 144 ms.

## Checks

[A tester and a second reader](checks-of-the-speed-work.md) looked at the work.

- The tester found W8500 and W8501, both caused by the lists' classes. Both are fixed. W8501's test was not run without its fix, but the finder's script failed before and passes now.
- **No tester has met** the fixes of W7402, N9023, N7050, C9006, W8351 and W8501, trimming by size, a new address block, the second queue under a flood, the last changes to catching up, or `Stub`'s cache.
- Made strict again: the law of late data, so one seed of W7402 is open; C6502's script; and the repeat check, which now draws from the whole run (2,205 checks for 1,065, and none failed).
- **Still eased:** `margin.yaml` lets a healthy question say `expired` before any sweep, and repeats no question of the load whose window is older than the age. `SwitchClassesTest` compares answers with classes to answers with classes.
- C8208's script now takes the operator's steps. It has never been run, nor has C6502's since its last edit.

## Seen once, with no test

- C8402: catching up took 60 s on five machines, and met the pause. The recordings were not fetched. The last changes to catching up are a suspect.
- C8401: four answers called spines `unreachable` during sweeps, with every node up.
- After C8208's collapse, two nodes kept shards whose new holder lacked records, and one left a sweep over a missing index run.
- A complete answer gave the floor as the end of a rewrite that had ended 3.6 s before.
- Acknowledgements kept rising with 220 agents after a node came back empty, and stopped for 75 s with 1,000 after a kill. Both were on starved cores.
- Holding the optimizing compiler back in bursts has no proven gain. Local clusters now put serving threads ahead of recording, which was not measured alone.
- The main job was again not measured beside a poller of `incidents` (K6885).
