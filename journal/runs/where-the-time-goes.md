# Where the main job's time goes

The whole of `scenarios/oncall.yaml` did not hold in any run here before e7ffd55b; [half of it does](oncall-56ab181.md). The machines are busy computing; their disks were at most 70% busy. The slowest 1% of questions are those of the storms that meet a fault.
The newest table is [at 8beaa1d08](#8beaa1d08-full-size-on-five-recorders). No run failed a check of `durable`, `closed`, `fresh`, `no_silent_loss` or `deterministic`.

## The questions, written before the runs

The development machine's cores are shared, so it cannot run `scenarios/oncall.yaml` at its size.

1. On one idle machine of 32 cores, at half and full load: which threads take the cores in each phase, and why are the slowest 1% of questions and acknowledgements slow? One machine answers it.
2. At full load that machine is saturated, which hides what recorders wait for. With five recorders of 8 cores on their own machines, and the simulator elsewhere: are they still busy, or do they wait, and for what?

**Method.** `experiments/waits/` ([how](../../docs/development.md#where-a-live-runs-time-goes)), on fresh AMD EPYC virtual machines: one of 32 cores and 64 GiB, or nine to eleven of 8 cores and 32 GiB.
Each row is one run, with the flight recorder and async-profiler on, which took at least 1% of the recorders' CPU. Machines of one size differ by a third or more. Between machines, traffic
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

One answer was graded wrong: `pinned` named the failed link alone, without the pinned route. The simulator's changes were up to 125 s behind. On a small fabric the same answer comes, rightly, when routing hears of the cut 9 s late, and the simulator's steps were up to 10 s behind. This run's records were not kept to prove it.

## Every run

| Commit | Where | Load | Refused; incomplete; wrong, of about 21,700 | Wait p50; p99, ms | Acknowledgement p99, ms | Recorded | Simulator behind, s | Recorders' cores |
|---|---|---|---|---|--:|--:|--:|--:|
| 075b8ad1 | One machine | Half | 6,737; 345; 0 | 897; endless | 24,789 | 66% | 96 | 20.9 |
| 41cd15d6 | Five and six | Full | 14,676; 2,729; 10 | Endless | 31,474 | 16% | 60 | 26.3 when steady |
| cc85c469 | One machine | Half | 190; 328; 0 | 157; 7,836 | 3,066 | 95% | 16 | 18.6 |
| cc85c469 | One machine | Full | 1,025; 596; 1 | 606; endless | 1,123 | 90% | 125 | 18.4 |
| b4dac3b4, with trial JVM options | One machine | Half | 417; 0; 0 | 151; endless | 762 | 99% | 13 | 19.3 |
| c7608420, with trial JVM options | One machine | Half | 3,449; 204; 0 | 561; endless | 2,902 | 91% | 15 | 22.2 |
| 7bcfc6dc, with trial JVM options | One machine, slow | Half | 2,277; 0; 0 | 675; endless | 1,140 | 97% | 58 | 21.8 |
| 0f76e6ac, with questions at nice 6 | One machine, slow | Half | 1,691; 85; 0 | 338; endless | 1,287 | 100% | 45 | 20.7 |
| 0b5437b9 | Five and four | Full | 297; 139; 1 | 94; endless | 1,705 | 99% | 2 | 21.4 when steady |
| bd8620bc | One machine | Full | 16,716; 833; 1 | Endless | 55,345 | 30% | 44 | 19.5 |
| 0b809f1b | One machine, 3 to 5 cores stolen | Half | 9,268; 323; 0 | 3,513; endless | 37,519 | 64% | 57 | 19.8 |
| 16a35627 | One machine | Full | 17,768; 1,181; 1 | Endless | 93,389 | 39% | 68 | 21.2 |
| fad43ac6 | Five, one of them slow, and four | Full | 9,515; 1,883; 0 | 2,086; endless | 92,865 | 81% | Under 3 | 20.1 when steady |
| 0664e5b6 | One machine | Full | 17,017; 2,638; 0 | Endless | 59,015 | 32% | 1.3 | 20.7 |
| cd21fa69 | One machine, slow | Half | 10,045; 1,123; 0 | 5,529; endless | 13,246 | 67% | Under 3 | 21.2 |
| 7ff144fe | Five and four | Full | 352; 0; 0 | 52; endless | 988 | 100% | 18 | 17.7 when steady |

**On their own machines, at 41cd15d6, recorders waited.** With one dead, each of the others had 2.7 idle cores, and the p99 of acknowledgements grew by a second each second. Third replicas had been copying since
60 s, so probably they were too far behind to give the second vote. A question made 12 checks with peers, each of over half a second. The ten wrong grades were of one pair, whose drops were counted in a second before its deny was recorded.
By the code, a simulator that is behind does that: it takes a train from another host through the present tables. That was not reproduced.

## What the runs between showed

| Finding | How it was known | What came of it |
|---|---|---|
| The simulator's stalls were its heap growing | Its threads were in `fallocate` in just those seconds | With the heap touched first, and the nodes' young generation capped, 328 incomplete answers became none |
| Full collections with half of the heap live | A young collection kept all 3.6 GB | Nodes keep a quarter of the heap in reserve |
| Every node built the whole index by itself | 260 core-seconds in `takeBacklog`, until 130 s, whenever the first load was fast | Only a device's home does ([C3301](../bugs/C3301-every-node-built-the-whole-index.md)) |
| Once the simulator kept up, half load collapsed for a minute after a storm | 95% of requests read aggs' and spines' tables from the store, at 85 to 114 ms in place of 34, on all nodes at once, though no device had fallen behind | [Homes keep their word for longer](../decisions/answering-as-of-the-feed.md). Half load has since collapsed only on a machine with cores stolen, once marks were over 3 s old |
| The compilers take 2 cores for minutes | 1,212 of a node's 1,558 long compilations were of distinct methods | Nothing: it is first compilation, five times over |

**Wrong guesses.** The collapse was put down to `IndexReads.MOST_BEHIND`, by reading. A build with 2.5 s in place of 1 collapsed just the same, and that run was ended at 170 s.
Question threads were run at a lower priority (nice 6), to keep marks fresh. The replication loops then took 3.1 cores where they had taken 2.2, and 1,691 questions were still refused. That was one run, on a slow machine, with no control.

## 0b5437b9: full size on five recorders, with four simulator hosts

The whole load was offered, at most 1.8 s late, and 99.3% was recorded. Cores are of one recorder's 8 that stayed up, and include its tunnel's.

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Not right | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|--:|---|---|---|--:|
| Start and first load | 100 | | | | 2.4, 1.2, 0.1, 3.9 | 50; 62 | 11% |
| Warm-up | 40 | 119, 339, 777, 1,328 | 0 | 52, 99, 158 | 3.1, 1.6, 0.1, 2.6 | 102; 99 | 28% |
| Steady | 68 | 63, 175, 373, 960 | 0 | 127, 255, 375 | 3.8, 1.5, 0.1, 2.4 | 130; 134 | 25% |
| Storms | 11 | 471, 2,485, 4,172, 5,020 | 0 | 301, 471, 623 | 4.8, 1.6, 0.1, 1.4 | 129; 149 | 23% |
| One dead | 40 | 83, 1,469, 4,710, 5,438 | 4 | 414, 893, 1,099 | 4.4, 1.5, 0.1, 1.8 | 129; 139 | 22% |
| Returning | 59 | 84, 364, 3,105, 8,097 | 32 | 334, 672, 906 | 4.2, 1.6, 0.1, 1.6 | 131; 146 | 27% |
| One paused | 12 | 592, 3,878, 6,078, 6,471 | 265 | 631, 959, 1,615 | 5.2, 1.4, 0.1, 1.0 | 104; 108 | 21% |
| Resumed | 10 | 318, 1,212, 2,159, 3,008 | 136 | 689, 1,263, 1,689 | 4.6, 1.7, 0.1, 1.3 | 129; 172 | 24% |

| | Took | Limit, counted as above | Times the limit |
|---|--:|--:|--:|
| Recorders' cores, steady | 21.4 | 2.3 | 9 |
| A steady question: typical; slowest 1% | 63 ms; 373 ms | 7 ms, with these round trips | 9; 53 |
| A question's CPU, mean | 32 ms | 1.1 ms | 29 |
| The storms at 80, 118 and 202 s: 50%, 90% and all answered | 2.4, 4.7, 5.9 s; 2.5, 6.1, 7.1 s; 3.9, 7.8 s, never | 1, 1.8, 2 s | 3 or more |
| A steady acknowledgement: typical; slowest 1% | 127 ms; 375 ms | 12 ms, with these round trips | 11; 31 |
| The killed node: answering; caught up | 7 s; 108 s | 5 s; 20 s | 1.4; 5 |

**All of the slowest 1% were in the two storms that meet a fault, and had more work ahead of them.** In a storm, question threads took 7 to 9 cores and began 110 to 260 requests a second, while 350 came.
The rest were refused and asked again, which was 3.9 s of their 4.9. A storm's question costs 40 ms, though 500 are about one outage: the search for causes is a third of that, and is made again for each pair.
The recorders' other cores went to the replication loops (3.3, the busiest at 74% of its thread), sealing (2.0), the feed (2.0), the compilers (1.8) and checking packets (1.4).

One answer was graded wrong. It was true of its window and named three lagging spines, but that window ended 3.002 s before the question, and the judge allows 3. A node may pull an end back by the same 3 s, on its own clock.

## bd8620bc: full size on one machine

The simulator now offers 388,000 changes a second, where at cc85c469 it offered 177,000. **The machine collapsed from 58 s and never recovered.**

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Not right | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|--:|---|---|---|--:|
| Start and first load | 74 | | | | 18.2, 4.7, 0.6, 8.4 | 391; 378 | 41% |
| Warm-up | 40 | 274, 737, 1,314, 1,498 | 0 | 50, 106, 143 | 22.5, 3.4, 0.7, 5.3 | 465; 453 | 64% |
| Steady | 68 | 1,165, 5,592, 13,359, 58,636 | 4,432 | 1,336, 2,673, 3,475 | 28.7, 1.9, 0.1, 1.1 | 418; 322 | 42% |
| Storms | 11 | 1,833, 3,381, 5,969, 7,362 | 1,275 | 963, 1,844, 2,689 | 29.5, 2.0, 0.1, 1.1 | 417; 343 | 45% |
| One dead | 40 | Only 24 were right | 4,313 | 11,936, 31,605, 34,374 | 28.8, 2.0, 0.1, 1.1 | 351; 358 | 42% |
| Returning | 59 | Only 31 | 5,005 | 9,249, 25,444, 49,578 | 28.3, 2.2, 0.2, 1.1 | 362; 379 | 57% |
| One paused | 12 | Only 1 | 1,504 | 5,738, 18,891, 70,320 | 28.3, 1.9, 0.1, 1.2 | 358; 284 | 50% |
| Resumed | 10 | Only 5 | 1,021 | 9,118, 24,265, 81,330 | 29.1, 2.0, 0.3, 1.1 | 384; 379 | 64% |

Recording alone fits: at 25 to 30 s, before the first question, it took 16 cores and the simulator 11, with a p99 of 338 ms for acknowledgements. Questions want 5 more while their code is cold.
Then acknowledgements pass 2 s, marks grow too old for the index, and a question costs 112 ms and 13 rounds in place of 32 and 2.5. Recorders were stopped for 18% of the time.
The last questions were last because they waited for others: with a node dead, half of their waiting was for a turn at `WorkingMemory`, and half for peers. The 64 GiB were enough, with 6 free at least.

One answer was graded wrong: `discard` named the right line, but three of its four aggs. The simulator wrote that line 3.8 s late, so its rollout had probably not ended. The records were not kept to prove it.

## What a storm's questions wait for

Means for each request in a storm's seconds, in ms. Collector pauses fall within the other columns. The last column is what remains of a request's time on its thread.

| Run | Storm | Queued | CPU | Rounds to peers | Checks | For a core or a lock |
|---|---|--:|--:|--:|--:|--:|
| 0b5437b9, five recorders, full load | All well | 197 | 39 | 114, in 5.9 | 0 | 54 |
| | At the kill | 329 | 48 | 97, in 6.1 | 51 | 63 |
| | At the pause | 441 | 62 | 172, in 6.2 | 64 | 82 |
| 0b809f1b, one machine, half load | All well | 388 | 75 | 350, in 9.0 | 1 | 249 |
| | At the kill | 552 | 80 | 246, in 5.7 | 56 | 321 |

**They wait for the questions ahead of them, more than for the fault.** The storm with all well is nearly as slow. Most of a slow question's wait is not in this table: it is refused and asks again. A fault takes away a node's share of the
cores, and adds a check in one request of seven. Requests are uneven too: at the pause, the four nodes began 70 to 427 each, and the one that had just returned spent 216 ms of CPU on each, against 33 to 81.

**Half load has no slack on a slow machine.** The host of the run at 0b809f1b took 3 to 5 of its cores, and a steady question cost 50 ms of CPU in place of 32. The storm at the kill tipped it into the collapse of full load, and it stayed there.
One profiled run cannot tell a slow host from a slower commit. It does not show what the slowest 1% wait for on a machine that nearly holds.

## 7ff144fe: full size on five recorders

The question, as for fad43ac6: does recording survive the kill at full load, when the simulator does not take the recorders' cores? It does. Cores are of one recorder's 8, whose host took up to 1.9 of them in the pause.

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Not right | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|--:|---|---|---|--:|
| Warm-up | 40 | 37, 117, 324, 840 | 0 | 33, 85, 138 | 2.6, 1.3, 0.1, 3.7 | 94; 99 | 26% |
| Steady | 90 | 37, 111, 320, 1,093 | 0 | 75, 156, 246 | 3.3, 1.6, 0.2, 2.5 | 120; 130 | 34% |
| Storms | 12 | 537, 1,541, 3,314, 5,739 | 0 | 111, 183, 260 | 3.9, 1.5, 0.1, 2.2 | 126; 127 | 29% |
| One dead | 40 | 49, 1,791, 2,801, 3,980 | 0 | 198, 359, 490 | 3.6, 1.6, 0.1, 1.8 | 123; 148 | 34% |
| Returning | 36 | 43, 159, 1,217, 2,177 | 0 | 158, 283, 350 | 3.3, 1.7, 0.2, 1.6 | 122; 136 | 47% |
| One paused | 12 | 2,709, 4,848, 5,682, 7,556 | 352 | 312, 488, 652 | 3.8, 1.5, 0.1, 0.8 | 122; 135 | 41% |
| Resumed | 10 | 293, 917, 1,838, 2,800 | 0 | 522, 1,058, 1,353 | 4.2, 1.3, 0.1, 0.6 | 113; 115 | 41% |

| | At 0b5437b9 | Now | Limit, counted as above |
|---|--:|--:|--:|
| Recorders' cores, steady | 21.4 | 17.7 | 2.3 |
| A steady question: typical; slowest 1% | 63; 373 ms | 37; 320 ms | 7 ms |
| A question's CPU: steady; in storms | 32; 40 ms | 24; 32 ms | 1.1 ms |
| The storms at 80, 118 and 202 s: all answered after | 5.9 s, 7.1 s, never | 3.2 s, 5.5 s, never | 2 s |
| A steady acknowledgement: typical; slowest 1% | 127; 375 ms | 75; 246 ms | 12 ms |
| The killed node: caught up | 108 s | 36 s | 20 s |

These are single runs on other machines. **The slowest 1% were all in the storm at the pause, behind other questions:** four nodes gave questions 5.5 cores, at 43 ms each, and their threads waited for 13 more.
The simulator's hosts offered packets up to 18 s late, which was not traced. They had been on time at fad43ac6.

## 21b97efb: full size

The question: with cheaper questions, a short takeover and agents that keep their backlog, does the full load hold on five machines, or on one? Neither does. These are single runs.

**Five recorders and six simulator hosts.** All 21,776 answers were right and all was recorded. Cores are of one recorder's 8, with its tunnel.

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|---|---|---|--:|
| Warm-up | 40 | 40, 105, 271, 930 | 38, 74, 121 | 2.4, 1.3, 0.1, 4.1 | 97; 100 | 20% |
| Steady | 94 | 35, 89, 216, 802 | 52, 99, 147 | 2.5, 1.4, 0.1, 3.7 | 119; 132 | 23% |
| Storms | 12 | 135, 1,335, 1,694, 2,035 | 70, 145, 189 | 3.8, 1.4, 0.1, 2.5 | 119; 128 | 21% |
| One dead | 40 | 33, 680, 1,471, 2,315 | 75, 153, 215 | 3.2, 1.6, 0.1, 2.9 | 126; 139 | 23% |
| Returning | 32 | 46, 115, 272, 770 | 131, 253, 361 | 3.0, 1.5, 0.1, 3.2 | 122; 135 | 19% |
| One paused | 12 | 51, 109, 177, 441 | 112, 232, 357 | 3.2, 1.3, 0.1, 3.2 | 126; 131 | 20% |
| Resumed | 10 | 56, 118, 241, 423 | 105, 190, 287 | 2.8, 1.5, 0.2, 3.3 | 118; 137 | 26% |

| | At 7ff144fe | Now | Limit, counted as above |
|---|--:|--:|--:|
| Recorders' cores, steady | 17.7 | 16.8 | 2.3 |
| A steady question: typical; slowest 1% | 37; 320 ms | 35; 216 ms | 7 ms |
| A question's CPU: steady; in storms | 24; 32 ms | 19; 21 ms | 1.1 ms |
| The storms at 80 and 118 s: all answered after | 3.2 s, 5.5 s | 3.6 s, 3.7 s | 2 s |
| A steady acknowledgement: typical; slowest 1% | 75; 246 ms | 52; 147 ms | 12 ms |
| The killed node: caught up | 36 s | 32 s | 20 s |

The slowest 1% were all in the storms at 80 and 118 s, behind other questions. In storms the compilers took 3.6 cores, as many as the questions.
**The storm at the pause proves nothing:** the scenario's steps were 8 s late, so it came before its fault. The host of share 0 had lost over 3 of its 8 cores. The late packets at 7ff144fe also had a saturated host, with 0.8 cores stolen.

**One machine.** It refused 3,141 questions (78% before, 14% now), left 956 excusably incomplete, and recorded 94% (32% before). Overload no longer lasts: after each storm it came back to the full rate.

| Phase | Right answers: 50%, 90%, 99%, last | Refused | Recorders' cores: all; questions; collector; compilers | The simulator's | Idle |
|---|---|--:|---|--:|--:|
| Steady | 68, 310, 843, 2,161 | 0 | 18.9; 3.2; 1.4; 2.8 | 8.6 | 2.6 |
| Storms | 346, 1,504, 2,329, 4,147 | 0 | 19.9; 5.4; 0.9; 2.8 | 8.1 | 1.8 |
| One dead | 525, 2,124, 2,856, 6,958 | 970 | 20.4; 4.5; 3.4; 1.9 | 8.9 | 1.1 |
| Returning | 135, 502, 2,193, 13,746 | 217 | 20.5; 2.8; 3.5; 2.0 | 7.9 | 1.4 |
| One paused | 6,584, 10,843, 13,720, 13,720 | 1,393 | 18.5; 1.5; 3.1; 1.7 | 9.1 | 2.0 |
| Resumed | 962, 2,361, 2,945, 3,110 | 561 | 21.5; 2.7; 3.8; 2.3 | 7.7 | 0.9 |

### What stood in the way at 21b97efb

1. **One machine has no spare cores.** Recording takes 15 and the simulator 8 before any question. [Recording's cores by cause](../decisions/recording-by-cause.md) has no single large part.
2. **The collector, once a node is down.** It goes from 1.4 cores to 3.5 with heaps of 6 GiB, and single pauses reached 2.5 s. What survives was not broken down.
3. **A storm's question** takes 21 to 35 ms of CPU, and 350 come in a second. Its askers have different sources, and share no search.
4. **The compilers** take 2 to 3.6 cores for the whole run. [Compiling sooner](../decisions/cold-code.md) made questions cheaper on 32 shared cores; on a node's own 8 its cost was not measured alone.
5. **Each agent's cost.** [A thousand machines](a-thousand-machines.md) failed at a quarter of the load.

## e7ffd55b: full size on five recorders

The question, written before the run: after the fixes since 7e1790c, what do the slowest 1% of questions wait for at the full load, what does a question's CPU go to, and why is the simulator late? One machine cannot offer that load, so it takes five recorders and six simulator hosts of 8 cores.

All 21,801 answers were right, all was recorded, and the simulator was at most 1.3 s late. The wait was 36 ms at p50 and 612 at p99, so the load holds, but not within 250 ms. It is one run, with the profiler on and seed 840011. Cores are of one recorder's 8, with its tunnel.

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|---|---|---|--:|
| Start and first load | 76 | | | 2.6, 1.0, 0.0, 4.2 | 75; 78 | 8% |
| Warm-up | 40 | 31, 83, 241, 492 | 26, 54, 86 | 2.3, 1.2, 0.1, 4.1 | 86; 101 | 21% |
| Steady | 102 | 29, 76, 195, 610 | 38, 69, 120 | 2.5, 1.3, 0.2, 3.7 | 122; 133 | 25% |
| Storms | 12 | 52, 225, 596, 1,081 | 49, 95, 152 | 3.3, 1.4, 0.2, 2.7 | 127; 143 | 30% |
| One dead | 40 | 43, 288, 931, 1,334 | 114, 210, 301 | 2.9, 1.3, 0.1, 3.3 | 124; 140 | 22% |
| Returning | 24 | 50, 149, 375, 781 | 171, 316, 408 | 3.1, 1.4, 0.1, 3.0 | 129; 145 | 21% |
| One paused | 12 | 44, 278, 577, 702 | 71, 147, 190 | 3.2, 1.2, 0.1, 2.9 | 131; 136 | 25% |
| Resumed | 10 | 33, 93, 201, 596 | 58, 111, 163 | 2.8, 1.5, 0.2, 2.8 | 126; 143 | 35% |

| | At 21b97efb | Now | Limit, counted as above |
|---|--:|--:|--:|
| Recorders' cores, steady | 16.8 | 14.9 | 2.3 |
| A steady question: typical; slowest 1% | 35; 216 ms | 29; 195 ms | 4 ms, with round trips of 1.5 |
| A question's CPU: steady; in storms | 19; 21 ms | 17; 21 ms | 1.1 ms |
| The storms at 80, 118 and 202 s: all answered after | 3.6 s, 3.7 s, not valid | 2.1 s, 3.1 s, 2.6 s | 2 s |
| A steady acknowledgement: typical; slowest 1% | 52; 147 ms | 38; 120 ms | 9 ms |
| The killed node: caught up | 32 s | 25 s | 20 s |

**Why the last were last.** Of the slowest 220, 207 were in the storm at the kill. Such a request was queued for 375 ms, and was on its thread for 204: 37 computing, 77 in rounds to peers, and the rest waiting for a core.
In those three seconds questions ran on 7.4 cores and waited for 14 more, while the compilers ran on 5.9, after 1,819 deoptimizations. Each survivor still had one idle core.

**A steady question** spends half of its 33 ms in 1.5 rounds to peers. One round, for the pair's counts, is half of that. Its CPU has no method over 2%: the search for causes takes 39%, reading and judging the counts 22%, and the trace 10%.

**The simulator was not late,** at 17.4 cores, and no thread of it passed 71%. So this run does not show why it was late before.

## Questions first: one change by itself

The question, written before the runs: what do wider admission and the threads' priorities (d2eca2e3) gain in the storm at the kill, on the same machines as e7ffd55b? Only recorders with cores of their own show what a priority does.

One run each, in this order, with seed 840011 and the profiler on. 36eb570b adds the first changes to the tracer, the index and the feed.

| | d2eca2e3 | e7ffd55b | 36eb570b |
|---|--:|--:|--:|
| A steady question: typical; slowest 1%, ms | 21; 143 | 25; 150 | 24; 135 |
| The storm at the kill: all answered after | 2.17 s | 3.33 s | 2.26 s |
| The storm at the pause | 3.09 s | 2.15 s | 4.94 s |
| The whole run: wait p50; p99, ms | 31; 3,937 | 29; 703 | 32; 1,360 |
| Incomplete, for lagging devices | 875 | 0 | 884 |
| Acknowledgement p99, ms | 6,230 | 197 | 3,279 |
| The killed node: caught up | 31 s | 19 s | 56 s |
| The most that a recorder's host took of its 8 cores | 3 to 5, of two survivors, for 16 s | 1.4 on average while one was dead | 3 to 5, of one, for 30 s |

**The storm at the kill gained a second, and the rest compares badly.** In both new runs the hosts took half of a survivor's cores while a third copy was away, and acknowledgements then rose to 12 s. The simulator was 4 s late in the first two.
At 36eb570b the returned node took its first questions in the storm at the pause, cold, at 180 to 320 ms of CPU each.

## Two starved survivors

The question, written before the runs: acknowledgements took 12 s in two runs with the new admission, and in neither run without it. Was that the hosts' doing, or does the new code record worse on a starved node? Both versions get the same starvation on the same machines.

Two survivors were kept to four of their eight cores from 115 to 195 s, with seed 840022. Each pair ran on the same machines, the new code first.

| Machines | Code | Wait p50; p99, ms | Acknowledgement p99, ms | Incomplete | Caught up, s |
|---|---|--:|--:|--:|--:|
| A third survivor's host took 3.0 cores in the worst 20 s | About d98a5e2a4 | 35; 1,033 | 2,623 | 664 | 65 |
| The same, and it took 1.0 | e7ffd55b | 37; 1,398 | 1,607 | 67 | 62 |
| Quicker recorders, whose hosts took under 0.5 in the first run | d98a5e2a4 | 21; 211 | 178 | 0 | 22 |
| The same | e7ffd55b | 23; 211 | 153 | 0 | 23 |

**Under equal starvation the two record alike, and the old code stalls for seconds too.** The first pair was not equal, so it does not rule out that the new code is worse when three survivors are starved. In the second pair the simulator's steps were 5.0 and 3.1 s late.
It also shows that on quick machines e7ffd55b already had a p99 under 250 ms. So the step from 612 ms to the figures below is partly, and may be mostly, the machines'.

## 8beaa1d08: full size on five recorders

The question: does the full load hold with a p99 under 250 ms, on recorders that really have their eight cores? Of 26 machines, four were given back after a short test of their cores, and two slow ones were later moved from recorders to the simulator. The flight recorder was on, and no profiler.

| Commit | Seed | Not right | Wait: p50; p99; p99 with one down; worst, ms | Acknowledgement p50; p99, ms | Caught up, s | Simulator behind, s |
|---|--:|--:|--:|--:|--:|--:|
| d98a5e2a4 | 840033 | 0 of 21,863 | 20; 127; 133; 454 | 26; 103 | 25 | 0.5 |
| 8beaa1d08, on five other recorders | 840044 | 0 of 21,383 | 21; 230; 361; 760 | 30; 225 | 36 | 0.3 |
| 8beaa1d08, on those again | 840011 | 1,105 refused and 114 incomplete, of 21,801 | 22; endless | 55; 1,279 | 60 | 0.2 |

**Two runs of three held, and one of them within 250 ms also with a node down (C8402).** In the third, the killed node was still catching up when another was paused at 203 s. Acknowledgements rose to 14 s, and questions were refused until the pause had ended. Its first three minutes had a p99 of at most 190 ms.
Why catching up took 60 s is not known: the recorders' recordings of the last two runs were not kept. It took 19 to 25 s at e7ffd55b and d98a5e2a4 wherever hosts left the cores alone, but never on these five machines. So a host and the last changes to catching up are both suspect.

The table is of the first, which was the best. Cores are of one recorder's 8, with its tunnel.

| Phase | Seconds | Questions: 50%, 90%, 99%, last | Acknowledgements in the median second: 50%, 90%, 99% | Cores computing, in the kernel, idle on disk, idle | Sent; written, MB/s | Disk busy |
|---|--:|---|---|---|---|--:|
| Start and first load | 78 | | | 2.5, 1.0, 0.0, 4.4 | 67; 67 | 7% |
| Warm-up | 40 | 24, 55, 162, 413 | 22, 37, 65 | 2.1, 1.1, 0.1, 4.5 | 67; 104 | 17% |
| Steady | 101 | 19, 41, 105, 454 | 24, 36, 67 | 2.3, 1.2, 0.1, 4.1 | 82; 133 | 20% |
| Storms | 12 | 31, 72, 156, 407 | 27, 50, 81 | 3.1, 1.2, 0.1, 3.3 | 83; 132 | 20% |
| One dead | 40 | 19, 52, 138, 280 | 28, 49, 78 | 2.3, 1.3, 0.1, 4.0 | 50; 141 | 20% |
| Returning | 25 | 18, 42, 100, 241 | 28, 48, 76 | 2.4, 1.3, 0.1, 3.9 | 79; 154 | 23% |
| One paused | 12 | 24, 54, 109, 211 | 29, 58, 88 | 3.0, 1.2, 0.1, 3.5 | 54; 144 | 22% |
| Resumed | 10 | 19, 48, 128, 231 | 24, 42, 79 | 2.6, 1.4, 0.2, 3.6 | 111; 129 | 27% |

| | At e7ffd55b, on other machines | Now | Limit, counted as above |
|---|--:|--:|--:|
| Recorders' cores, steady | 14.9 | 13.7 | 2.3 |
| A steady question: typical; slowest 1% | 29; 195 ms | 19; 105 ms | 5 ms, with round trips of 2 |
| A question's CPU: steady; in storms | 17; 21 ms | 14; 17 ms | 1.1 ms |
| The storms at 80, 118 and 202 s: all answered after | 2.1 s, 3.1 s, 2.6 s | 2.1 s, 2.1 s, 2.1 s | 2 s |
| A steady acknowledgement: typical; slowest 1% | 38; 120 ms | 24; 67 ms | 10 ms |
| The killed node: caught up | 25 s | 25 s | 20 s |

**Why the last were last: more work, and no longer a queue.** The slowest 1% were queued for 3 ms. They took 74 ms of CPU, and 67 ms in five rounds to peers, of which the dearest read about 150 of the spines' routes.

## What stands in the way

1. **A question's own work.** It takes 14 ms of CPU, with no method over 2%, and the slowest 1% take five times that. The Musts are 10 ms at p50 and 50 at p99.
2. **Recording's cores.** Of 13.7, the replication loops take 2.8, sealing 1.7, the compilers 1.5 and the feed 1.3. The Must is 7.
3. **No slack with a copy away.** When survivors lose half of their cores on slow machines, acknowledgements take 3 to 12 s, and answers say that devices lag.
4. **Sweeps and moves together** fill the cores and the heap. [The run of twenty minutes](margin.md) collapses there.
5. **Catching up,** when it takes over 40 s, meets the scenario's next fault.

No option of the JVM was tried in these runs. Hosts moved the p99 by several times between runs, which would have hidden any gain.
