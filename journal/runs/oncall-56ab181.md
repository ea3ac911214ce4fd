# Half the on-call load at 56ab181, and at the two commits before it

**56ab181, whose product code is release 0.2.0's, held in three runs of three.** 21b97efb held in two of three: one answer was graded wrong, [probably by the simulator's fault](../bugs/T5803-a-repair-is-taken-as-applied-too-early.md). Nothing between the two commits bears on that.

All ran `fabricwise sim run scenarios/oncall.yaml --load 0.5` on otherwise idle 32-core AMD EPYC virtual machines, with no profiler. cb6940d and 21b97efb alternated on one machine. 56ab181 ran three times in a row on another, from a packed build, so its times do not compare with theirs.
Each cell has the runs in order. [An earlier comparison](oncall-cb6940d.md) has three more of cb6940d, which held too.

| | cb6940d | 21b97efb | 56ab181 |
|---|---|---|---|
| Holds | Yes; yes; yes | Yes; **no**; yes | Yes; yes; yes |
| Wrong, of 21,708 | 0; 0; 0 | 0; **1**; 0 | 0; 0; 0 |
| Refused, incomplete or unrecorded | None | None | None |
| Wait, p50, ms | 20.3; 19.7; 22.1 | 19.7; 18.6; 20.2 | 21.0; 19.2; 16.4 |
| Wait, p99, ms | 154; 215; 270 | 151; 277; 180 | 636; 384; 190 |
| The same, with one node down | 186; 246; 346 | 185; 536; 229 | 817; 437; 281 |
| Acknowledgement, p99, ms | 389; 240; 432 | 244; 218; 477 | 199; 166; 91 |
| Restart, s | 6.7; 5.3; 6.1 | 4.8; 5.4; 5.6 | 7.8; 8.5; 9.0 |
| Catching up, s | 21; 16; 17 | 15; 14; 16 | 24; 23; 21 |
| Recorder cores | 12.0; 11.8; 12.9 | 11.8; 11.2; 12.0 | 15.3; 14.5; 13.2 |
| The largest node's memory, GB | 8.3; 8.1; 8.1 | 8.1; 8.0; 8.1 | 8.0; 8.1; 8.1 |
| Simulator cores | 4.0; 4.0; 4.3 | 3.9; 3.7; 4.0 | 5.2; 4.8; 4.2 |

The changes from cb6940d to 21b97efb show no gain at this load. 56ab181 adds the fixes of W5101 and C5802. Its machine was slower for the simulator too, but their own cost was not measured.
