# The fixes after 148c7f3: what was checked, and what was not

This follows [the first fixes](first-fixes-after-1c5b57d.md). All testers were models that had written none of what they tested.
Two reviews list what is left to try: of [the open bugs](review-of-open-bugs.md), and of [the weakened tests](review-of-weakened-tests.md), of which only K36 and K37 have been put back.

## Tests of 148c7f3

| Part | Found | Also run |
|---|---|---|
| The core, against the promises | W1020, C1021, W1022, W1023 | Three loaded runs with faults and 52 sweeps lost none of 116,000 acknowledged records. About 35 promises were checked, and no wait |
| Clients and connectors | N1035, N1036, C1037, N1038, N1039, C1040, S1041, W1042, W1043, C1044 | 7,815 records of agents under faults, and a walk through the page |
| The operator's tools, gaps and lists | W1055 to W1057, L1058, L1059, W1060, C1061, W1062, W1063 | An upgrade, a rollback, growth and a replacement lost none of 23,964 records |

## Tests of the fixes

The last three testers had 10 to 20 minutes each on starved cores, and only read many fixes.

| Batch | Caused | Left by a partial fix, or older |
|---|---|---|
| Overlapping faults, restores | W1120, W1122 | L1121, L1123, W1124, W1125 |
| Old disks, sweeps | L1131, C1132, C1133 | L1130 |
| Deploys, gaps and lists | W1141, in part | W1140, W1142 |
| Config files, listings | S1155 | N1156 |

**These await a tester:** W1141, L1130, L1131, S1155, L1121, L1113, W1120, W1122, W1086 and W1057.
**These were only read:** most fixes of old disks and sweeps, W904, W944, W1075, W1090, K7, K10, N1038, N1039, N957 and C1040.

## What is not shown

- `checks/seeds/compare.py` did not finish on the merged code, and misses.txt is stale. Each batch ran a part of it, and turned no answer wrong. The figures in docs/accuracy.md are of older code.
- On 148c7f3, 120 unused incidents from 27010900 had 42 wrong answers of 4,800 (W1081 to W1084), and 8.1% incomplete. On a draft of the fixes, 90 from 27020000 had none of 3,600, and 5.9%; one change of the judge has been taken back since.
- Six seeds were ended by changing the judge (W1082). Its reviewer would have `restoreOvertaken` compare the writes' content, and `isCutShort` the write.
- K7, W1060, W1063, W1081, W1085 and a seed each of K6 and W390 are now incomplete, and not right. W904, W930, W1043, N957, L1059 and L1113 have remnants with no test.
- C985's fix was undone for L986's. That is C993.
- Many new tests were not run without their fix, and many controls were not run again. No cost was measured at full load.
- Reviewers found these looser, and they still are: `CaseFabric`, which now avoids C1105; `ConfigWatcherTest.news`; `OldDiskTest.twoNodesThatWentDownTogether*`; and `StoredDataTest`.
- The changes to `LoneNodeTest`, `FilterCausesTest`, `BackupTest`, `ReclaimerTest` and `EndlessRulesTest` were judged as strict. Nobody else has read those of K36 and K37.

## Tests in real time

Those of 148c7f3 ran four times, six modules at once on 12 cores. Only `ReclaimerTest` failed (T1111). `LoneNodeTest`'s old failure was C1110.
At a load of 150, `SupervisedCluster.record` was put off or timed out in three set-ups. With listings, a stall of 3 s is a gap in the FRR tests.

## Leads

All are by reading, unless said.

- **Answers.** During C1105's start-up, real case 08 was once complete and wrong (seen; it has no id or test). Two UDP packets a second on the reverse pair hide a deny of all TCP from `way_back` (seen).
  A deploy that moves a deny and adds something needed may now be blamed. `StandingEdits` may miss two faults that both had their tickets edited. `random_histories.py` flags seed 211019, where the oracle seems to err.
- **Secrets.** With `--no-secrets-in`, `app.auth.password: >` stores the value below it, and so do table rows after a blank line (the latter seen). `module "auth-server" {` masks up to 1,000 lines (seen).
- **Reads.** `Doubt.wasJustChecked` ignores `lastSeq`. `Browser.isTable` ignores coverage. `ClusterClock.samples` keeps a dead node's clock. `hasMoreOfThePast` also holds for a view from before an incarnation was freed.
- **Sweeps.** A node that copies a shard during one counts it as carried out. The power-loss check failed once with sweeps and agents, probably by asking about expired packets (seen).
- **Nodes.** One recovery took 83 s on starved cores (seen). On three nodes, a delayed one copies changes more slowly than they come. If a node dies while a new cluster spreads, `/serving` waits for its replacement.
- **Adapters and the page.** `no router bgp` leaves its inner statements. Only Why pins its address in the page.
