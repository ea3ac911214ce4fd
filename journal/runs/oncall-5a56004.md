# Half the on-call load at 5a56004, beside 07b5697

Each ran `fabricwise sim run scenarios/oncall.yaml --load 0.5` three times, alternately, on an idle 32-core virtual machine. The host took at most 0.14 cores. Each cell has the runs in order.

| | 07b5697 | 5a56004 |
|---|---|---|
| Refused, incomplete or wrong, of 21,708 | 0; 0; 0 | 0; 0; 0 |
| Wait, p50, ms | 36; 33; 32 | 26; 28; 26 |
| Wait, p99, ms | **1,712; 1,252; 1,362** | **1,012; 1,318; 1,228** |
| The same, with one node down | **2,555; 1,721; 1,792** | **1,179; 1,719; 1,536** |
| Acknowledgement, p50, ms | 21; 20; 19 | 18; 19; 18 |
| Acknowledgement, p99, ms | 457; 500; 599 | 416; 412; 326 |
| Share recorded | 1; 1; 1 | 1; 1; 1 |
| The simulator fell behind by, s | 1.0; 1.3; 1.7 | 0.1; 0.1; 0.1 |
| Restart, s | 7.2; 7.7; 7.6 | 5.5; 6.6; 3.9 |
| Catching up, s | 29; 25; 25 | 33; 37; 29 |
| Recorder cores | 15.1; 14.3; 14.1 | 13.4; 13.8; 12.9 |
| Simulator cores | 5.8; 5.3; 5.2 | 4.1; 4.3; 4.0 |

**Half the load holds on neither,** since both bold rows must be under 1,000. No promise broke. The two commits' ranges of the wait's p99 overlap, and catching up is slower in each pair.
At 5a56004 only the two storms that meet a fault have a p99 over a second: 1.1 to 1.9 s around the kill, and 1.2 to 2.2 s in the pause.
