# The full trials of the outside check, on a draft of 22d5a76

**`available` was broken in every full run of the outside check. Every other checker held**, with no acknowledged record lost and no wrong answer among 163,730 to `why`.
Each run was made once, on a draft of commit 22d5a76, on AMD EPYC virtual machines that ran nothing else; their speeds vary. Earlier runs are in [the journal](../decisions/outside-check.md).

## Five machines

`drive --seconds 840`: five recorders of 4 cores and a client of 8, about 2 ms apart, under 10,000 changes and 500,000 packets a second.
Waits include the client's 150 ms before it tries another node. A partition was between recorders, and clients reached them all.

| Fault | Longest write | Longest question | Questions failed |
|---|---|---|---|
| None | 549 ms | 528 ms | 0 of 9,400 |
| One killed or paused | 292 ms | 262 ms | 0 of 996 |
| One frozen, or its clock stepped an hour | 396 ms | 398 ms | 0 of 1,127 |
| One loses power, or returns with an old or empty disk | 192 ms | 257 ms | 0 of 2,147 |
| One cut off, both ways or either way | 261 ms | 228 ms | 0 of 1,425 |
| One slow (20 operations a second) or full disk | 249 ms | 264 ms | 0 of 1,253 |
| Drain, add, rotate and remove | 494 ms | 533 ms | 0 of 1,638 |
| Rolling restart, begun 6 s after all were back from a power loss | 833 ms | **1.8 s** | **3** |
| All clocks stepped by 3 s | 161 ms | 73 ms | 0 of 611 |
| Overload, with every disk slow | 17 s | 4.1 s | 0 of 242 |
| Two cut off from three for 10 s | 9.4 s | 5.2 s | 200 of 262 |
| All lose power | 15 s | 5.1 s | 157 of 281 |

The rolling restart breaks `available`. The first node said `/ready` while its cores were still used up and its replies took up to 2.6 s. When the second stopped, three
questions got answers that named a device `unreachable`. The other three hand-overs kept the limit. `/ready` waits for a node to [warm up](../../docs/monitoring.md), which it did not in this run. That wait has not been tried on five machines.

Ten of the simulator's live questions were incomplete under the overload, each naming a lagging device, and one after all clocks had stepped forwards. No checker counts these, but the ten go against `available`.

## One machine

`local TRIAL`, each on a machine of 8 cores, which is too few: every wait that broke the limit came while under 7% of the CPU was idle. No asker's question failed unless all nodes were off.

| Trial | `why` answers | Waits that broke `available`, the longest of each |
|---|---|---|
| `crashes` | 22,815 | 2.2 s, on the new cluster |
| `clocks` | 25,530 | 2.7 s on the new cluster, and 1.6 s in the first freeze |
| `retention` | 15,599 | 2.2 s, on the new cluster |
| `membership` | 26,137 | 5.1 s on the new cluster, 4.9 s in the first addition, 2.2 s in the drain, and 1.1 s in `node restart` |
| `overload` | 8,382 | 2.3 s, on the new cluster |

Sweeps have not been checked together with power loss or partitions.
