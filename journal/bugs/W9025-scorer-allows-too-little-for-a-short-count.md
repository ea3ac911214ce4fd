# W9025: the scorer allowed too little chance for a short count

**Found by** a model running scenarios/oncall.yaml at half load. In one run of three, with the simulator behind, the question `discard` got a share of 0.43 for 0.5. That answer was not kept, so this is the likeliest cause, and no proof about that run.

**The scorer was wrong.** An observed share must equal the run's own count, and lie within 0.02 and three standard deviations of the scenario's. The scorer took the deviation for all the packets since the change was made: 9 s, so 0.431 to 0.569.
A share is counted only since the tables last changed, here after a rollout of 4 s, and late counts pull the window's end back by up to 3 s. As little as a second is left, and flows are very uneven.

The same story on a fabric of four racks, in virtual time, from seed 1 on:

| The window ends | Seeds | Mean share | Deviation | Scored wrong before | After |
|---|--:|--:|--:|--:|--:|
| At the question | 132 | 0.496 | 0.023 | 0 | Not run |
| 2 s earlier | 115 | 0.493 | 0.041 | 10, from 0.38 to 0.60 | 0 of the first 97, among them 8 of those 10 |

Each of those eight is exactly what the pair's own packets lost.

**The fix.** The deviation is that of the count which the answer matches. An answer must still equal that count. Predicted shares and silent loss are judged as before.

**Wrong guesses.**
- W1321. Its bounds arise only where another loss feeds the same counter, and this discard has its own.
- Shed or late counts of one switch, which would lower the drops and not what was sent. `PairCounts` leaves such an interval out whole. `UnknownCountsTest.oneSwitchsShedOrLateCountsDoNotMoveAShare` passed at once, and stays.
- Partly closed counts. The simulator keeps an interval open until every sender has left it. This was only read.

**Test.** `VirtualRunTest.aShareThatLateCountsLeaveFewSecondsForIsThePairsOwnCount`.

**Tightened after [review](../runs/review-of-changed-judges.md).** The first form let bounds merely contain a short count, which could start at any change, so 0.98 passed for 0.5 at 2,000 packets a second. The wider tolerance now needs the very count, from the window's start or a step of the causes.
