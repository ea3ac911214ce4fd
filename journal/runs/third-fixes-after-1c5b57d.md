# The fixes after 8d13d32: what was checked, and what was not

This follows [the fixes after 148c7f3](second-fixes-after-1c5b57d.md). All testers were models that had written none of what they tested.

## Tests of 8d13d32

| Part | Found | Also run |
|---|---|---|
| The core, against the promises | L1200 | Four phases of the promise check lost none of 230,000 acknowledged records. Of 175 promises 40 held, 4 were broken by L1200, and 131 were not checked. The machine was too busy to judge waits |
| Clients and connectors | N1215, N1216, S1217, N1218, C1219, N1220 | 28,946 records of agents under faults, and configs, inventories and JSON Lines as people save them |
| The operator's tools | W1230, W1231, L1232, C1233, W1234 to W1237, L1238 | 552 questions across restores and an upgrade, and 16 backups under faults |
| 480 unused incidents from 27030000 | W1320 to W1322 | 31 wrong answers of 19,200, in 10 incidents, and 7.5% incomplete. One incident took the judge nearly an hour |
| 90 from 27031000, without statements | Seed 27031001, of W1320's kind | 4 wrong of 3,600. The run with `--stretch 100` was stopped for time, and unused filters were not run |
| The seeds of `checks/seeds/compare.py` | | None wrong |

## Tests of the fixes

| Batch | Caused | Then |
|---|---|---|
| Replication, restores, `record` | L1310, L1312, C1313 | C1132's fix was undone, and the guard of restores got another rule |
| Adapters | N1350, N1351, and a wider W1352 | N1220's fix was undone |
| Masking | S1325, in part | Fixed |
| Diagnosis | Unknown: the tester's runs timed out on busy cores | |

**These await a tester:** every fix in diagnosis (W1124, W1125, W1265, W1266, K56, K14, K10, W1140, W1142, W944, W1234, C1105, W1275, W1076, W1230, W1231, W1236, W1237, and the parts of W1320 to W1322);
L1200, L1312, C1313, L1255, S1325, K5's shared machines, and the two undoings. **Only read:** K3, K4, W926, W1235, C1133, K26, K27, N1218; and of the earlier fixes L1113, L1130, L1131, W1122, W1086, W1075, W1090 and W904.

## Tried and undone

L1100, C13 with K28, C1132, K9, K13, K25, N1220, seed 27030036 of W1320, and the wider rules for K1 and L30. Each entry has the numbers.
L23 was judged only on paper. Not tried: K11, K12, K20, K23, C927, L70, W707, C20, K31, K36, and K5's check by the asker's clock.

## What is not shown

- `compare.py` was not run on the merged code, nor with the judge as K39 and K40 left it. Each batch ran a part of it. misses.txt is of 8d13d32.
- [The full load](oncall-26068ea.md) was measured with a change that was then undone. The other costs were not timed.
- Saved evidence lacks the reads that these fixes add. Six files of 1c5b57d opened, and two of them said "differs", with the same verdict and causes. Nobody has looked why.
- CI failed once, on 12 busy cores, and the cause is not established: [C1305](../bugs/C1305-a-question-about-real-routers-timed-out.md).
- L30's and K5's fixes ran in the simulation, and on no hypervisor. The new tests of S1325, L1310, L1312 and C1313 were not run without their fixes; their scripts were.
- Exports have no checksum, and an existing `cluster.json` never gains one.

## Changed tests

| A second reader found it | Tests |
|---|---|
| Weaker | Four of `AllowListEditsTest` and `MixedFiltersTest` now record packets, which is K56's price. `InventoryChangesTest.alsoIfItWasTheOutsidesBefore` has another history. `LongWindowsTest` has a warm-up. `MissedSweepTest` covers K4's old case only once the node knows the time |
| As strict, with other values | `SettledChangesTest`, `PaceTest`, `RoutedPortsTest`, `NewsTest`, `CaseFabric` |
| Not read | `ResentFeedTest`'s case of L1232, `FeedTest.aDevicesVeryFirstLine*`, and the judges of K35 and K38 to K40 |

[A later review](review-of-weakened-tests.md#tests-that-changed-between-8d13d32-and-183c517) went through the weaker ones, and put their cases back.

C975 left the known issues with no change of code. Two models agreed that the records cannot decide it, and a passing test replaces its script.

## Leads

All are by reading, unless said. None has an id or a test.

- **Answers.** [K39](review-of-weakened-tests.md)'s stricter rule shows a share that is probably wrong (seen). `StartUp.inService` takes a returned device for new. `why` and `packets` ignore a restore's gap that ends before the first record.
  A source that moves while unlisted is traced from its old switch. A mend and a bug in one rule may clear a deploy. Copies from exports drop `context.unexplained`, and turn some incomplete answers complete (seen).
- **Replication.** Freed counts and packets can be begun again. An agent that resends a freed incarnation is busy for good. One freeze was found in three pieces (seen), and `Losses.noteFreeze` goes by the last.
  A progress line that is left out after a restore counts as acknowledged.
- **Adapters.** Changes to two flows in one short pause are dated together. A harmless edit of a cookie was once blamed (seen). `ListedInventories.read` ignores incomplete reads. An edit after the clocks step back may stop an adapter.
