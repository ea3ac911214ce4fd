# The baseline

The tag `baseline` is commit `82d8cd4e4bf2098f4abf33096351155a0df79f31`: the first version that does
the main job end to end, with TLS, before any work on speed. Later versions are timed against it with
`./fabricwise bench`, whose load must therefore stay as it is.

Six runs, on an otherwise idle 32-core AMD EPYC virtual machine with JDK 25. The load is 352 switches,
20,000 changes and a million packets a second, and 20 questions a second, for 30 s on three recorders.
Every answer was right and every promise held.

| Figure | Median | Range |
|---|--:|--:|
| Changes a second | 20,142 | 20,140 to 20,142 |
| Packets a second | 976,300 | 976,026 to 976,500 |
| Question wait, p50 | 20.2 ms | 18.6 to 21.4 |
| Question wait, p99 | 62.9 ms | 53.6 to 73.0 |
| Recorder cores, all three | 5.9 | 5.4 to 6.1 |
| Disk for a state record, one copy | 17.0 B | 16.8 to 17.2 |
| Disk for a packet, one copy | 2.44 B | 2.43 to 2.44 |
| The same packet as a tree of its own, not compressed | 7,806 B | 7,621 to 7,895 |
| `./fabricwise demo`, once built | 20.0 s | 19.3 to 23.5 |

The rates are those offered, not the most that it can take.

The surprise is the CPU: 5.9 cores at a twentieth of Tallgrass's changes and a fortieth of its packets.
In one run the recorders went from 7.2 cores in the first five seconds to 3.0 in the last, so much of
it is probably compilation, and the rest fixed costs that do not grow with the load.

## Just before release 0.1.0

Medians and ranges of three runs at commit 3426896, alternating with the baseline, on the same kind of machine.

| Figure | 3426896 | Baseline |
|---|--:|--:|
| Changes a second | 20,138 | 20,142 |
| Packets a second | 979,000 | 976,000 |
| Question wait, p50 | 16.2 ms (15.9 to 16.5) | 21.3 ms (19.9 to 22.6) |
| Question wait, p99 | 38 ms (38 to 45) | 63 ms (62 to 72) |
| Recorder cores, all three, compilation included | 5.1 (4.9 to 5.2) | 6.3 (6.1 to 6.4) |
| Disk for a state record, one copy | 17.0 B | 17.1 B |
| Disk for a packet, one copy | 2.43 B | 2.44 B |
| The same packet as a tree of its own, not compressed | 7,834 B | 7,842 B |
| `./fabricwise demo`, once built | 16.4 s (16.2 to 16.4) | 21.5 s (20.5 to 21.5) |
