# The on-call load at 0b8f9ed, beside ca6e27d

0b8f9ed has the fixes of the known bugs and the work of 0250e296, and no new speed work. Each ran `fabricwise sim run scenarios/oncall.yaml --load 0.5` three times, alternately, on an idle 32-core AMD EPYC virtual machine. Each cell has the runs in order.

| | ca6e27d | 0b8f9ed |
|---|---|---|
| Refused or failed, of 21,708 | 3,593; 4,898; 4,077 | **6,615; 5,275; 5,398** |
| Incomplete, as agents were behind or dropped data | 1,495; 1,275; 1,684 | 813; 474; 749 |
| Wrong; needlessly incomplete | 0; 0, 0, 1 | 0; 0, 0, 0 |
| Wait, p50, ms | 1,174; 922; 788 | 352; 739; 579 |
| Share recorded | 0.41, 0.59, 0.55 | 0.72, 0.72, 0.73 |
| Packets a second, of 20 million | 4.9, 8.0, 8.3 | 12.4, 10.9, 11.5 |
| Acknowledgement, p99, s | 2.8, 6.1, 2.8 | 3.4, **17.4**, 3.5 |
| Restart, s | 28, 33, 23 | 20, 32, 23 |
| Catching up, s | 86, 89, 89 | **102, 97, 98** |
| The simulator fell behind by, s | 48, 54, 35 | 38, 54, 54 |
| Recorder cores | 20.8, 20.6, 20.4 | 21.0, 21.1, 21.4 |
| The largest node's memory, GB | 6.4 to 6.6 | **8.1 to 8.2** |

**Half the load holds in neither, and 0b8f9ed fails more questions.** The work of 0250e296 without the fixes had failed 1,434 to 2,526 in earlier runs, on another machine of this size. So a fix is probably to blame. It was not traced.

| Suspect | Why |
|---|---|
| K10 | `KeylessEntries` reads the whole member table of each switch on the path that the index does not serve. Late marks make a question pass over the index, and a path has about 186 switches. So it is dearest just when the system is busy |
| C1575 | Every answer waits for a peer's reply |
| W9010 | An ended loss now traces the way back too: 63 more reads and 10 more rounds without the index, on 12 switches |

**The pinned counts did not show it:** their rounds rose by 0.5%. Their index is always level, and one read of a whole table counts as one. They need questions with late marks, and a count of the records that reads return.

## Without K10's reads

50aa080 ran beside a copy that reads no member table of a switch that loses nothing, for the first 100 s of the same load, so with no recorder fault. That copy has K10's wrong answer again.

| | 50aa080 | Without those reads |
|---|---|---|
| Refused or failed, of 7,644 | 129; 500; 0 | 0; 0; 0 |
| Wait, p50, ms | 117; 102; 77 | 120; 72; 71 |
| Wait, p99, s | Endless; endless; 2.1 | 2.4; 2.8; 2.1 |
| Recorder cores | 20.4, 19.3, 19.4 | 20.2, 18.8, 18.7 |

That points at K10, though the ranges overlap. **The copy's second run also reported a violation of `durable`.** Its text was not kept, so it is not known whether a record was missing or could not be checked.
