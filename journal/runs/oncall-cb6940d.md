# Half the on-call load at cb6940d, beside f3c83a8

**cb6940d held in all three runs, and f3c83a8 in one.** To hold, every answer is right and complete, all is recorded, the three p99s below are at most 1,000 ms, and the simulator is at most 3 s behind.
The scenario's own `must_hold`, with a p99 of 50 ms, held in no run.

Each ran `fabricwise sim run scenarios/oncall.yaml --load 0.5` three times, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. Each cell has the runs in order.

| | f3c83a8 | cb6940d |
|---|---|---|
| Holds | No; no; yes | Yes; yes; yes |
| Cores that the host took | 0.45; 0.12; 0.01 | 0.05; 0.02; 0.01 |
| Wrong, refused or needlessly incomplete, of 21,708 | 0; 0; 0 | 0; 0; 0 |
| Incomplete with an excuse | **18**; 0; 0 | 0; 0; 0 |
| Share recorded | **0.997**; 1; 1 | 1; 1; 1 |
| Wait, p50, ms | 26.8; 23.2; 21.9 | 20.0; 20.1; 20.5 |
| Wait, p99, ms | **3,729; 1,255**; 783 | 197; 255; 574 |
| The same, with one node down | **4,270; 1,739**; 905 | 266; 298; 712 |
| The longest wait, ms | 4,837; 2,458; 1,836 | 713; 1,022; 1,272 |
| Acknowledgement, p50, ms | 32; 22; 19 | 18; 19; 17 |
| Acknowledgement, p99, ms | **1,492**; 482; 461 | 439; 848; 308 |
| The simulator fell behind by, s | 0.6; 0.4; 0.4 | 0.2; 0.2; 0.2 |
| Restart, s | 4.4; 3.8; 5.5 | 5.1; 5.7; 5.1 |
| Catching up, s | 49; 19; 21 | 15; 24; 17 |
| Recorder cores | 14.0; 13.0; 12.6 | 11.7; 11.7; 12.1 |
| Simulator cores | 4.4; 4.2; 4.0 | 3.9; 3.9; 4.0 |

The wait's p50 and p99 in ms, of the answers in the five seconds up to each time:

| Second | f3c83a8 | cb6940d |
|---|---|---|
| 35, the first questions | 41, 279; 29, 209; 33, 216 | 21, 144; 22, 152; 25, 187 |
| 85, the storm with all well | 170, 651; 604, 1,102; 159, 620 | 41, 198; 32, 144; 34, 112 |
| 120, the storm at the kill | 117, 1,694; 295, 1,312; 279, 1,024 | 87, 396; 119, 535; 254, 904 |
| 125, its end | 3,211, 4,502; 904, 1,999; 81, 1,467 | 23, 316; 21, 195; 38, 858 |
| 205, the storm at the pause | 233, 1,402; 225, 1,034; 288, 1,203 | 37, 131; 69, 345; 48, 283 |

## What it does not show

- **The host took more from f3c83a8's first two runs,** so they overstate the gain. In the last pair it took the same, and the p99 fell from 783 to 574 ms. No run of cb6940d met a slow host.
- **The least slack is in acknowledgements.** The second run's p99 was 848 ms, though none of the twelve spans of five seconds that were kept had one over 558. That stall was not traced.
- The storm at the kill is still the slowest, and varies most.
- Many changes went in together. Their own gains are in their decisions' files.
