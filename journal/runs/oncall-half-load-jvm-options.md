# Half the on-call load, while the JVM's options were chosen

Each run is `scenarios/oncall.yaml` at `--load 0.5`, through `experiments/jvm-options/compare`, on an otherwise idle 32-core AMD EPYC virtual machine. Each section had a fresh machine. [The decision](../decisions/jvm-options.md) has the options.
No run had a wrong answer, or broke `durable`, `closed`, `fresh`, `no_silent_loss` or `deterministic`.

## 075b8ad1, the first 100 s

| Nodes; simulator | Refused, of 7,644 | Wait, p50, ms | Acknowledgement, p99, ms | Share recorded | Behind by, s | Cores: recorders, simulator |
|---|--:|--:|--:|--:|--:|---|
| Unchanged | 175 | 95 | 502 | 0.97 | 13 | 19.4, 7.0 |
| Four collectors; ZGC | 4,792 | Endless | 5,378 | 0.44 | 20 | 21.4, 6.7 |
| Compiler options; G1 | 2,311 | 1,389 | 1,205 | 0.64 | 27 | 23.4, 5.0 |
| G1's options; Shenandoah | 0 | 265 | 469 | 0.99 | 32 | 22.0, 6.0 |
| Compiler options and heaps; Parallel | 0 | 331 | 477 | 0.99 | 32 | 22.7, 5.1 |
| ZGC; ZGC with 16 GiB | 0 | 324 | 432 | 1 | 48 | 23.8, 4.9 |

## eeab82d4, with cheap checks and answers as of the feed's marks

Each cell has two runs. The first with ZGC had a busy host. In the last two columns the nodes had trial options too.

| The simulator's heap | ZGC, unchanged | ZGC, touched first | G1, touched first |
|---|---|---|---|
| Refused, of 21,708 | 751; 0 | 0; 546 | 190; 0 |
| Needlessly incomplete | 12; 1 | 0; 0 | 0; 0 |
| Incomplete, as agents were behind or dropped data | 680; 55 | 40; 14 | 82; 143 |
| Wait, p50, ms | 154; 85 | 71; 83 | 114; 82 |
| Wait, p99, s | Endless; 3.2 | 3.6; endless | 6.1; 2.9 |
| Acknowledgement, p99, s | 2.5; 2.2 | 2.0; 1.6 | 0.8; 1.2 |
| Share recorded | 0.73; 0.94 | 0.98; 0.91 | 0.90; 0.95 |
| Behind by, s | 37; 8.4 | 7.0; 8.9 | 8.2; 6.0 |
| Restart, s | 25; 25 | 20; 20 | 20; 19 |
| Catching up, s | 98; 71 | 44; 67 | 31; 99 |
| Recorder cores | 19.0; 18.3 | 18.3; 18.5 | 20.0; 19.1 |

## c05faec3, with the chosen options and a node that stands by

Four of the five nodes had trial options on top.

| | First run | Second run |
|---|--:|--:|
| Refused or incomplete | 0 | 0 |
| Wait, ms: p50, p99, p99 with one down | 47, 840, 1,037 | 52, 1,838, 2,494 |
| Acknowledgement, p99, ms | 414 | 603 |
| Share recorded | 1 | 1 |
| Behind by, s | 3.5 | 4.0 |
| Restart and catching up, s | 7.3, 29 | 5.1, 27 |
| Cores: recorders, simulator | 17.0, 5.4 | 17.3, 5.8 |

The longest waits were in the storms at 118 and 202 s, each of which meets a node's fault.

## 226eb3ec, as it ships

Three runs in a row, with no trial options. **Only the wait keeps half the load from holding:** its p99 with one node down must be under a second.

| | First run | Second run | Third run |
|---|--:|--:|--:|
| Refused, incomplete or wrong | 0 | 0 | 0 |
| Wait, ms: p50, p99, p99 with one down | 34, 1,578, 2,812 | 30, 906, 1,103 | 31, 1,547, 1,998 |
| The worst p99 of 5 s, around the kill and around the pause, s | 3.1, 1.8 | 1.3, 2.1 | 2.2, 2.8 |
| Acknowledgement, p99, ms | 469 | 713 | 250 |
| Share recorded | 1 | 1 | 1 |
| Behind by, s | 1.4 | 0.9 | 1.3 |
| Restart and catching up, s | 3.2, 28 | 7.3, 25 | 7.4, 22 |
| Cores: recorders, simulator | 14.8, 5.7 | 13.6, 5.2 | 14.0, 5.4 |
| The largest node's memory, GB | 8.2 | 8.1 | 8.0 |

No node had a full collection. In the later half, questions took 2.5 of the recorders' cores, replication 2.0, the compilers 1.2, the feed 1.0, sealing 1.0 and the collectors 0.9.
A node paused for 42 to 53 ms at the median, and 302 at most. The simulator paused once for 834 ms.
