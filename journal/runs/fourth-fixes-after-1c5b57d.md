# The fixes after 183c517: what was checked, and what was not

This follows [the fixes after 8d13d32](third-fixes-after-1c5b57d.md). CI refused 183c517, for [C1400](../bugs/C1400-a-passing-difference-taken-for-a-repair.md), which 8d13d32 has too.
All testers were models that had written none of what they tested.

## Tests of 183c517

| Part | Found | Caused by an earlier fix | Also run |
|---|---|---|---|
| Its last fixes | W1360, W1361, S1371, C1370 | All but W1361 | |
| Answers | W1500 to W1508 | W1500, W1501 | About 4,500 questions, beside 8d13d32 |
| The cluster under faults | C1515, L1516, C1517, W1518 | C1517 | Most loaded phases of the promise check, on starved cores. No record was lost |
| The operator's tools and connectors | N1530, W1531, C1532, S1533 | C1532 | Rolling upgrades from 1c5b57d and 285e041. From a fresh clone, `demo`, `lab ovs` and `lab frr` named their causes |

The fixing itself found W1401, C1402 to C1407, T1415, C1445, W1446, L1460, C1461, L1475, C1485 and C1486.

## Tests of the fixes

| Batch | Caused | Also found | Then |
|---|---|---|---|
| Idle denies, silent loss, unlisted racks, repairs | W1560, W1561, W1615 | W1616, W1617 | All but W1616 were fixed |
| Clocks, restores, adapters, masking | N1546, C1547 | W1545 | N1546 and W1545 were fixed |
| Freed incarnations | C1590, C1592 | C1591 | The first two were fixed |
| Repairs on real routers, citations under skew, W1502, W1560, W1561 | C1626 | C1625 | Both are open. The tester only read W1507, W1508 and W1561 |

**No tester has seen** the fixes of W1545, N1546, W1615, W1617, C1590 and C1592. **Only read:** those of C1532, C1461 and W1446.
Of the earlier fixes, still only read are W1234 to W1237, W1076, W1275, C1105, W1140 and W1231.

## After the last fixes

- [The promise check](promise-check-1b630578.md) lost none of 516,974 acknowledged records. Of 175 promises 135 held, 6 broke and 34 were not exercised enough. It found W1576 and C1575.
  The fixes of C1403 to C1406, W1545, N1546, W1560, W1561, W1615, W1617, C1590 and C1592 came after it.
- `compare.py`, at a355d7dc: none wrong, and 1,908 incomplete for 1,905 at 8d13d32.
- 3,000 unused histories of filters: three wrong answers, as with 183c517 (W1640).
- Unused incidents, at 1259b67: of six runs of 40 from seed 27060000, three ended within the 230 s allowed. They had no wrong answer in 4,800, and 6.0% incomplete. Leaving out the slow runs favours simple incidents.
  45 from 27061000, without statements, had one wrong answer in 1,800 (W1641), and 10.7% incomplete. `--stretch` was not run.

## Bugs that stay open

| State | Bugs |
|---|---|
| Narrowed | K5, K12, N1300, C1305 |
| Tried and undone, here or before | L23, L30, L1100, K1, K9, K13, K20, K25, K28, N87, N1220, C13, C955, C1132, W1576 |
| Measured or judged, with nothing built | K11, K23, W707, C927, N69, W1518, C1547 |
| Not tried since they were last narrowed or found | L70, L1475, K4, C1575, W1276, W1320 to W1322, W1616, W1640, W1641, C1591, C1625, C1626, C1407, C1485, C1486, C20, K31, K36 |

L23, C1575, C1591, C1626 and K11 have a fix left to try, which their entries describe. For the others, see the README and [the review](review-of-open-bugs.md).

## What the fixes cost

- [At full load](oncall-bb1402a.md), all the fixes since 1c5b57d together fail 30% of the questions, against 21 to 26%. The slowest acknowledgements wait about twice as long. Nobody has found which fix costs that.
- More answers are incomplete: under skew with citations by key, where probes have expired, across a 2 s stall of Open vSwitch, and while an FRR route is unsettled.
- An asker whose clock is over 3 s fast waits 4 s.

## What is not shown

- `RealFrrTest` can still fail by chance, when a router is heard over half a second late. With three daemons paused all the time, 3 of over 50 checks did. One was C1407, one an answer that is incomplete as documented, and one was not traced.
- K45's old failure of `ReplacementTest` was never traced. It passed six runs beside other load, and every run of CI since.
- The judges of K35 and K38 to K40 are [still weaker](review-of-weakened-tests.md) than their review asks. The leads K54 and K55 were not followed.
- Never seen to fail without their fixes: the tests of C1445, C1532, K5 and K12, and the assertions about L1516 and C1515. The finders' scripts did fail, where there were any.
- Exports have no checksum, and an existing `cluster.json` never gains one.
- No cluster mixed with 1c5b57d has met a freed incarnation. CI upgrades only from 1c5b57d.

## Leads

None has an id or a test.

- **Answers.** The shared oracle rejects its seeds 7125 and 8304, and may itself be wrong. An idle deny beside a discard once gave the symptom `acl_deny`.
  On FRR, `clear bgp *` just after a repair once had its loss put down to the repaired line, in a complete answer. 183c517 does the same.
- **Replication.** With one node dead and another frozen again and again, a write twice took 14 s, against 4.8 s before L1460's fix. One waited 5.1 s beside a paused node in a restored cluster.
- **Adapters.** After a restore or a boot, a new config adapter's first reading is listed as changes. `--devices 'tor-1, tor-2'` is accepted, but tor-2 cannot write.
