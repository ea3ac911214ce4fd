# The on-call load at 0e96fb6, beside 8018822

Neither commit holds `oncall.yaml` on one machine. 0e96fb6 has about a seventh of the median wait and takes half as many changes again.
But it refuses 6 to 9% of the questions and records 56 to 74% of what is offered, where 8018822 answers and records everything, late.
A refusal is an endless wait, so **by the slowest 1%, which matters most, 0e96fb6 is worse**. No answer was wrong.

## Method

    scripts/measure-scenario scenarios/oncall.yaml 95

The commits ran alternately, three times each with no warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. Five recorders, the simulator and the askers shared it, and saturated it.
**The run was cut at 95 s of 240, before the kill and the pause.** It has 7,144 questions, two of the four storms, and the scenario's own seed.

Waits count from a question's scheduled moment. Refused questions are counted, as endless. An excused answer is an incomplete one that the scorer
accepts because the agents of its missing devices were backed up or had dropped data. It counts with its real wait.

## Every run

| Measure | Must | 8018822: 1 | 2 | 3 | 0e96fb6: 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Right | All | 7,144 | 7,144 | 7,144 | 6,460 | 6,629 | 6,374 |
| Refused or failed | 0 | 0 | 0 | 0 | 663 | 412 | 542 |
| Incomplete, excused | | 0 | 0 | 0 | 21 | 103 | 228 |
| Incomplete needlessly, or wrong | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Wait, p50, ms | 10 | 1,805 | 2,082 | 1,058 | 328 | 207 | 271 |
| Wait, p99, ms | 50 | 9,107 | 8,431 | 4,161 | Endless | Endless | Endless |
| The same, first about a pair | 50 | 8,675 | 7,977 | 3,967 | Endless | Endless | Endless |
| Wait, worst, ms | 500 | 12,652 | 10,525 | 5,106 | Endless | Endless | Endless |
| The slowest reply, ms | | 12,652 | 10,525 | 5,106 | 3,282 | 3,409 | 2,270 |
| Fault to first right answer, s | 2 | 6.98 | 10.3 | 6.54 | 5.6 | 2.43 | 3.14 |
| Acknowledgement, p50, ms | | 231 | 283 | 178 | 170 | 126 | 147 |
| Acknowledgement, p99, ms | 40 | 1,016 | 1,377 | 885 | 627 | 525 | 693 |
| Changes recorded a second | 400,000 | 100,688 | 134,094 | 168,333 | 161,980 | 219,702 | 204,997 |
| Packets recorded a second, millions | 40 | 11.9 | 15.2 | 20.5 | 7.4 | 18.4 | 10.8 |
| `recorded_share` of what was offered | 1 | 1 | 1 | 1 | 0.562 | 0.741 | 0.580 |
| The simulator's lag, s | | 65.6 | 58.3 | 46.0 | 46.3 | 34.8 | 37.9 |
| Recorder cores | 7 | 20.4 | 21.0 | 20.3 | 19.3 | 18.8 | 19.5 |
| Simulator cores | | 6.7 | 7.7 | 8.2 | 8.6 | 9.6 | 9.3 |
| The agents' part of those | | 3.8 | 4.3 | 4.4 | 4.4 | 4.7 | 4.5 |
| Memory, the largest node, GiB | 8 | 5.5 | 5.5 | 5.5 | 5.7 | 5.6 | 5.7 |
| Disk for a state record, B | 20 | 13.1 | 17.8 | 17.1 | 19.2 | 16.0 | 17.7 |
| CPUs waiting for the host, s | | 312 | 26 | 1 | 76 | 12 | 1 |

The full load was never offered: the simulator fell 35 to 66 s behind. In the sampled seconds from 35 to 95 it made 79,000 to 187,000 changes a second for 8018822,
and 116,000 to 287,000 for 0e96fb6. Each commit ran its own simulator, so the waits are not at equal loads. The first pair ran on a busy host.

The one failure that each run's summary shows is `the cluster is overloaded: try again in 1 s`, during a storm. The summaries do not split the unrecorded share into changes and packets.

0e96fb6 meets the Musts for memory and for a state record's disk, and misses every other in the table. The rest were not measured here,
among them waits with a recorder down, catching up, and a packet's disk.

## Cores by thread

These are of all five recorders, over the later half of each run. A blank is a thread that was not among the twelve busiest.

| Threads | 8018822: 1 | 2 | 3 | 0e96fb6: 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| All | 21.2 | 22.0 | 21.4 | 19.9 | 18.9 | 19.9 |
| Questions | 9.62 | 9.93 | 9.18 | 5.86 | 4.47 | 5.09 |
| `peer-read` | 2.13 | 2.18 | 2.20 | 1.36 | 1.16 | 1.45 |
| `feed` | | | | 1.14 | 1.11 | 1.11 |
| `feed-index` | | | | 0.68 | 0.66 | 0.70 |
| Compilers | 1.33 | 1.50 | 1.11 | 1.85 | 1.60 | 1.89 |
| Garbage collection | 0.85 | 0.90 | 0.89 | 1.63 | 2.04 | 2.00 |
| `streams` | 1.54 | 1.53 | 1.62 | 1.57 | 1.52 | 1.55 |
| `network-epoll` | 2.43 | 2.56 | 2.67 | 0.94 | 1.13 | 0.88 |
| `network-state` | | | | 0.93 | 0.93 | 0.95 |
| gRPC's workers | 1.11 | 1.12 | 1.07 | 0.61 | 0.49 | 0.55 |
| `store-sealer` | 0.90 | 0.93 | 0.99 | 0.81 | 0.94 | 0.89 |
| `store-indexer` | 0.14 | 0.14 | 0.69 | 0.70 | 0.87 | 0.92 |
| `upkeep-repair` | 0.36 | 0.37 | 0.32 | | | |
| Syncs | 0.51 | 0.54 | 0.42 | | | |

Both commits take 12 to 15 cores in the first 15 s, at 20,000 changes a second and before any question.

## The whole scenario, at 55fb756

These are three consecutive runs of all 240 s, with the kill and the pause, on the same kind of machine. Each has 21,776 questions. 8018822 was not run beside them.

| Measure | Must | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Right | All | 14,335 | 14,805 | 14,656 |
| Refused or failed | 0 | 6,066 | 5,414 | 5,255 |
| Incomplete, excused | | 1,375 | 1,556 | 1,865 |
| Incomplete needlessly | 0 | 0 | 1 | 0 |
| Wrong | 0 | 0 | 0 | 0 |
| Wait, p50, ms | 10 | 570 | 558 | 594 |
| Wait, p99: all, one recorder down, first about a pair | 50 | Endless | Endless | Endless |
| The slowest reply, s | 0.5 | 28.8 | 21.0 | 23.3 |
| Fault to first right answer, s | 2 | Endless | Endless | Endless |
| Acknowledgement, p50, ms | | 238 | 224 | 233 |
| Acknowledgement, p99, ms | 40 | 24,658 | 8,262 | 9,576 |
| Restart, s | | 29.3 | 27.5 | 26.9 |
| Catching up, s | 30 | 104 | 82.5 | 84.8 |
| Changes recorded a second | 400,000 | 218,095 | 233,414 | 225,892 |
| Packets recorded a second, millions | 40 | 7.1 | 7.4 | 5.8 |
| `recorded_share` | 1 | 0.358 | 0.340 | 0.303 |
| State records dropped | 0 | 0 | 0 | 0 |
| Packets dropped, billions | 0 | 4.67 | 5.14 | 5.43 |
| The simulator's lag, s | | 101 | 93 | 97 |
| Recorder cores | 7 | 18.8 | 19.1 | 19.1 |
| In the later half: questions, garbage collection | | 3.6, 3.0 | 3.6, 3.2 | 3.9, 3.0 |
| Simulator cores | | 9.7 | 9.5 | 9.6 |
| Memory, the largest node, GiB | 8 | 6.1 | 6.0 | 6.0 |
| Disk for a state record, B | 20 | 19.6 | 18.3 | 17.6 |

At second 210, during the pause, the median wait of answered questions was 5.3 to 6.4 s. The killed node came back at 159 s, so it had not yet caught up.
