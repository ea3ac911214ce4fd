# Twenty minutes with an operator at work

**The question, written before the runs.** At the full load on five recorders of 8 cores, does `scenarios/margin.yaml` refuse nothing, with a p99 under 1 s in every minute? If not, which of its steps costs what? One machine cannot offer that load.

**Method.** Five recorders with heaps of 8 GiB and six simulator hosts, all of 8 cores, with the flight recorder and async-profiler on. `experiments/margin` takes the operator's steps. Each run is a single one.

## The scenario's choices

- **The window that the index does not hold.** With ages of 6 minutes, a window that lies wholly three hours back is simply expired, which costs nothing. So one question in twenty runs from three hours back until now, and may be about a fault that began below the floor.
- **What may be `expired`.** The manual lets an answer say so if it needs something older. That passes here only if the window is longer than the age, and the pair is healthy or its fault older than the age. A newer fault must be answered completely.
- **1,000 other faults,** so that about 300 lie within the age, as 400 do in oncall.yaml.
- **The check of `deterministic` was wrong for it.** It asked again about windows that were answered before the first sweep, and were rightly expired since. It now repeats a question of the load only while its window is kept.

## The rehearsal, at e7ffd55b

`experiments/margin rehearse` has 656 switches, a fiftieth of the recording and a tenth of the questions, on eight cores that other work shared. Nothing was refused in the two minutes before the first sweep, with a p99 of 0.7 s. After it, 1,125 of 3,067 were.

## With the first changes

The build had the queue for costly questions (01ce8e81), the first steps to one tracer (1c786342), the index trimmed by size (e0ac2bc8) and nodes judged by shard (bd95719d).
The host of recorder-3 took 2 to 3.7 of its cores throughout, so the slow recorder was there from the start. The run was ended at 790 s. No answer was wrong.

| Seconds | Refused; incomplete | Right answers: 50%, 90%, 99%, ms | A request's CPU, ms: short, default, long window | Acknowledgement p99 in the median second, ms | Recorders' cores: all; questions; collector |
|---|--:|---|---|--:|---|
| 160 to 300, before any sweep | 0; 0 | 29, 80, 211 | 13, 18, 20 | 204 | 15.9; 1.8; 0.6 |
| 400 to 490, after the first | 0; 0 | 105, 618, 1,920 | 15, 24, 140 | 234 | 18.4; 3.7; 1.1 |
| 498 to 600, from a storm on | 1,003; 0 | 430, 3,937, 6,923 | 17, 25, 132 | 307 | 19.7; 3.9; 1.5 |
| 600 to 780, draining | 1,822; 967 | 720, 3,924, 7,993 | 20, 31, 205 | 779 | 24.6; 4.8; 2.7 |

**After the sweep, questions waited beside idle cores.** A quarter of the requests had a gap of 0.5 s, and up to 2.2, in no round and on no core. Each read of counts that touched an expired span asked every other copy whether it had more, and waited for the slowest.
**Wrong guess:** that those requests were resting in the queue for costly questions. Most had made four reads.

**The drain moved one shard of 154 in 190 s.** All were copied at once, at 1.8 cores of reading, and acknowledgements took up to 13 s.

## At d98a5e2a4: it holds for fourteen minutes, and then collapses (C8208)

The build lacked only a small later change to admission. Hosts took at most 0.5 cores. Of 120,008 questions, none was wrong, 24,819 were refused and 3,414 incomplete. No change was dropped, and 15% of the packets were shed.
The checks of `durable`, `fresh`, `closed` and `no_silent_loss` passed. That of `deterministic` had no answer left to repeat.

| Minutes | What goes on | Refused; incomplete | Wait p50 of each, ms | Wait p99 of each, ms |
|---|---|--:|---|---|
| 1 to 5 | A storm | 0; 0 | 19, 20, 22, 19, 20 | 118, 96, 155, 120, 127 |
| 6 to 10 | Sweeps, and a storm | 0; 3 | 25, 22, 26, 29, 37 | 180, 142, 193, 347, 395 |
| 11 to 14 | The drain too, and a storm | 0; 3 | 85, 61, 57, 85 | 1,157, 627, 719, 1,600 |
| 15 | The return, and a storm | 885; 159 | 3,069 | Endless |
| 16 | | 3,042; 1,160 | Endless | Endless |
| 17, 18 | Half of one recorder's cores | 9,872; 1,361 | Endless | Endless |
| 19, 20 | The kill | 11,020; 728 | Endless | Endless |

| Seconds | A request's CPU, ms: short, default, long window | Recorders' cores: all; questions; peers' reads; sweeps; collector | Idle on a node that stays | Heap after collections, p50, GiB; full ones | Acknowledgement p99 in the median second, ms |
|---|---|---|--:|--:|--:|
| 160 to 300 | 13, 17, 18 | 15.7; 1.6; 0.2; under 0.3; 0.5 | 2.7 to 4.0 | 3.8; 0 | 74 |
| 400 to 600 | 16, 28, 35 | 21.7; 2.8; 0.6; 4.5; 1.2 | 1.9 to 2.9 | 4.1; 0 | 103 |
| 600 to 840 | 18, 39, 44 | 27.6; 4.3; 2.3; 3.2; 2.6 | 0.9 to 1.1 | 4.4; 0 | 599 |
| 840 to 900 | 33, 59, 67 | 28.3; 5.8; 5.4; 0.5; 4.7 | 0.6 to 1.1 | 5.5; 2 | 2,263 |
| 960 to 1,080 | 95, 127, 169 | 25.6; 4.5; 3.6; 0.4; 4.6 | 0.6 | 5.7; 13 | 14,950 |

**Sweeps are no longer a cliff,** and a long window costs about what a default one does. The drain moved 139 of 154 shards in 230 s.

**What stands in the way.** The machines were busy. With the drain nearly done, four nodes held everything and had one idle core each. Packets had begun to fall behind at 840 s, as the return began, and its storm came 18 s later.
Then marks grew late, and a default question went from 3 rounds to 20 and more, which kept the cores full. The collector took a sixth of them. At the end 3.8 GB were live. Earlier in the drain the caches and the index had counted 1.6.
Which of these came first was not separated. The slow recorder and the kill met a cluster that had already collapsed, so they were not measured. Three minutes after the load ended, the return was nearly done.

- **C8401.** Four answers called spines `unreachable` while every node was up, at 520 to 824 s. Two of them came within 50 ms. The cause was not traced; sweeps were under way.
- After the kill, two nodes logged `The map gives tor-165 to recorder-0, which lacks records of it that are here`, or the like, and kept 111 and 4 such shards. That was not traced either.
