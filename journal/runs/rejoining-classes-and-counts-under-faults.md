# Rejoining, switch classes and counts as JSON, tried by a model that wrote none of them

It tried the changes from 07b5697 to c7bd091f as they came, on an overloaded machine. No time here means much, and no run was near the main job's size.
No acknowledged record was lost. It found one wrong answer, [W4702](../bugs/W4702-new-incarnation-recounted-a-closed-second.md), and one false refusal, [C4703](../bugs/C4703-a-good-line-of-counts-was-called-bad.md), and fixed both.

## On real processes

| Trial | Commit | Result |
|---|---|---|
| Promise check, `crashes`, at a load average of 80 to 185 | 5a56004f | None of 136,560 records missing, and no wrong answer. **P7 and P28 to P32 broke:** see below |
| The same phase and seed, at 55 to 75 | c7bd091f | All held. None of 77,298 missing. With one node at fault no write or question waited over 0.34 s |
| Promise check, `disks`: full, empty, old and damaged ones, and a pause or a kill beside a refill | c7bd091f | All held. None of 50,533 missing |
| The outside check, `--quick crashes` | c7bd091f | All held |
| `twin_faults` | 5a56004f | Held. 590 complete answers were as on a fault-free node |
| `late_gaps` | c30f3105 | Held: 8,744 checks of gaps, and 1,430 repeats |
| `twin_members`, `split_drained`, `old_disks` | 64c218f6 | Held |
| Power loss, with agents' packets and counts | 5a56004f; 64c218f6, which seals during a checkpoint | 8 cuts, and all 75,104 records came back |
| Power loss in moves and sweeps, after disk errors | 64c218f6 | 6 cuts, and all 4,157 came back |
| 74 devices written by the Python module, with 32 spines a plane. Filters and discards came and went on one spine, on all but one, or for one source | 0664e5b6, c7bd091f | 1,426 complete answers had the true cause or none, and 1,106 repeats on another node were the same. So were 6 from saved evidence. Every node had exactly the packets that were counted |

The last row had 13 faults: pauses of 3 and 12 s, kills, empty disks, and a node that paused while another returned.

**The first `crashes` run is not explained beyond doubt.** One write waited 123 s, and the cluster was not well a minute after a pause or a kill. The median write had already gone from 0.5 to 2.2 s before the first fault, as other work filled the machine,
and all five nodes then timed out alike. That points to starvation. But the second run had later code as well as more cores, and 07b5697 was not run under the same load.

## In one process

| Trial | Result |
|---|---|
| `SimulationTest#promisesHold`, on fresh seeds | 500 of 500 at 0664e5b6, and 1,000 of 1,000 at c7bd091f, with 26,125 faults in all |
| Switch classes: 30 kinds of oddity on a spine, such as gaps, restarts, silence and a late index, with repairs between questions to one warm index | 10,080 answers and traces equalled those from raw records. The 1,920 that were also asked of 07b5697 equalled its own. It could not have found W4200, since no record came during a question |
| 70 fresh generated incidents, against 07b5697 | 406 of 408 answers were the same byte for byte. The other two came 2.96 s after a switch died, and are now incomplete, as W4700 intends. All 408 were the same with a warm index |
| Judgements: generated incidents asked about as they ran, at 16 moments each | 848 answers equalled a fresh diagnosis. Only 51 were given from a judgement |
| 30,000 blocks of packets and counts, 28,500 of them damaged under a good checksum | The check took and refused the same as 07b5697's, and what it took read the same. This was before counts' spans were read in place |

## As a user

- **`POST /v1/counts`:** some 45 good and bad requests gave no 500, and the two bugs above. A refusal for a late second gives times that are 0.3 s past those that were sent.
- **`explain DEVICE ADDRESS`:** 23 cases, among them empty groups, `throw`, VRFs, removed routes and unknown devices, were as the manual says. `010.9.0.1` is not taken for `10.9.0.1`, and nothing says so.
- **A host's last permit** (W9038): `why` and `incidents` named its removal.
- The example in docs/python.md issued a credential without `--devices`, which is refused. It is mended.

## Were any judges or tests made easier?

| Change | Verdict |
|---|---|
| Scenarios and the scoring | None changed. `TrueCounts` only keeps its counters in a list |
| Pinned answers, up to 0664e5b6 | 2 of 458 digests changed, both for C4100. Total costs fell, though reads rose for 85 of the 240 from raw records |
| `FedAnswersTest` | Stricter: two more nodes, and 3.3 rounds for 4.4. Its reference now takes the 0.5 s from the product's own constant, so it would not notice that growing |
| `FollowedHistoryTest` | As strict for repeats. W3702's case takes its age from a real answer, which is what the promise is about. The two deleted tests were of a class that is gone |
| `TrafficShapeTest` | Weaker on one rank: groups of ranks within 20%, where each was within 40%. Stronger in that it runs the real senders, and loses no packet |
| `SplitTest`, the drained node's report | Narrower. The new node is kept from copying the odd version first, so no story now has that order |
| `BeatTest`, `AdmissionTest` | Follow changed rules, with exact figures |
| The simulation's ticks | The same in time, now that `TICK` is doubled |
| K4, K13 and K14 as limits; P97 and P115 | Their tests stay. P115 now lets an end of up to 0.4 s ago move, where it said 0.1 |
| K36, W3701 and W3702 lost `@ExpectedToFail` | Stricter |
| The simulator's own recorders run nicer | Harder for the recorders, and it keeps the offered load up |

## Not tried

The simulator's census against 07b5697; a rolling upgrade; real overload, and so recording that is late on real nodes; a drain under heavy packets; damaged blocks sent over the wire; clocks.
