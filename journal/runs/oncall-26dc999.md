# Half the on-call load at 26dc999, beside 075b8ad

Each ran `fabricwise sim run scenarios/oncall.yaml --load 0.5` three times, alternately, on an idle 32-core virtual machine. The host was busy during 075b8ad's first run. Each cell has the runs in order.

| | 075b8ad | 26dc999 |
|---|---|---|
| Refused or failed, of 21,708 | 5,416; 8,012; 5,785 | 0; 0; 0 |
| Incomplete, as agents were behind or dropped data | 627; 3,472; 915 | 0; 0; 0 |
| Wrong, or needlessly incomplete | 0; 0; 0 | 0; 0; 0 |
| Wait, p50, ms | 752; 2,000; 603 | 33; 31; 31 |
| Wait, p99, ms | Endless | **1,307; 1,060; 1,025** |
| The same, with one node down | Endless | **2,214; 1,219; 1,369** |
| Acknowledgement, p50, ms | 175; 208; 95 | 20; 18; 18 |
| Acknowledgement, p99, ms | 5,345; 1,869; 4,362 | 406; 355; 514 |
| Share recorded | 0.68; 0.45; 0.73 | 1; 1; 1 |
| The simulator fell behind by, s | 82; 52; 35 | 1.3; 1.3; 1.0 |
| Restart, s | 30; 35; 27 | 7.0; 7.2; 3.4 |
| Catching up, s | 99; 91; 98 | 22; 20; 18 |
| Recorder cores | 21.4; 22.1; 21.2 | 14.4; 14.0; 13.8 |
| Simulator cores | 6.3; 6.3; 6.8 | 5.5; 5.3; 5.2 |

**Half the load does not hold,** since both bold rows must be under 1,000. No promise broke. The longest waits were just after the kill and during the pause, each of which meets a storm.

Nearly the same code, with a profiler on, ran once on a machine whose host took 3 to 5 of the 32 cores. It refused 9,268 questions and recorded 64%. So there is little slack, and overload still feeds itself.
