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
