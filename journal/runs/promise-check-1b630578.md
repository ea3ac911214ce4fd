# The check of 175 promises at 1b630578

Run by a model checking the promises, which wrote none of the product. No failed phase was run again for a better result. One checker was corrected, as told below.
`checks/promise-extra` came into the project for this run, with only its imports and layout changed.

```sh
python3 checks/promise-check --seed 67001 crashes overload disks retention members small_disks credentials links sweeps agents spools runbook \
  restores backups returns indexed overlaps commands releases stores edges interfaces replacements \
  moves adapters outages citations budgets heaps overlaps_by_key overlaps_without_rules
python3 checks/promise-extra --seed 67001
```

Each phase or part was a command of its own, under a `timeout`. Not run, for want of time: `zones`, `clocks`. Nor were the scripts of the known bugs.

## The machine

A shared 32-core Xeon VM, whose load average was 28 to 131.

| What | Cores | How busy |
|---|---|---|
| Phases under load, one at a time | 8 of their own | 71 to 89% on average, and over 95% for much of `crashes` |
| All 16 parts of `promise-extra`, one at a time | 4 of their own | 30 to 85% |
| Quiet phases | Three at a time on 6, and later two on each 4 | Over 95% on the 6 |

For three and a half minutes the host took 7 to 26% of the cores' time. That fell on `retention`, the start of `members`, and `sweeps`, `agents` and `spools`.

## Each promise

| Result | Promises |
|---|---|
| Held (135) | P1 to P9, P11 to P28, P30, P31, P33 to P59, P61 to P67, P69 to P73, P75 to P81, P83 to P94, P96 to P107, P109, P110, P112 to P116, P118, P120, P123, P127, P129, P132 to P136, P140 to P144, P146, P147, P151 to P160, P164, P165 |
| Broken (6) | P10 and P131 (W1576), P29 (C56), P32 (K31), P148 (C1575); and P60, where the check may be out of date |
| Not exercised, or too little (34) | P74, P82, P95, P108, P111, P117, P119, P121, P122, P124 to P126, P128, P130, P137 to P139, P145, P149, P150, P161 to P163, P166 to P175; and P68, with too few complete answers |

*Held* means that no case of these checks broke it. Many have [open bugs](../../checks/promise-check/TESTS.md) in other cases, and P118 to P147 have only one or two cases each.

| Promise | What happened |
|---|---|
| P10, P131 | In `disks`, one `explain` gave an edit from 2 s later as a cause by key. That answer was incomplete, so the checker asks more than P10 does. But a script then got a complete one, with no fault and true clocks, also on 8d13d32 (W1576). An entry cites one key twice within 3 s, and the key is then edited. `NearbyEdits.inOrder` wants an edit for each change, as model.md says, and keeps no doubt |
| P148 | In `freed_ids`, 1 of 1,155 replies showed an expired record. The node had been paused during the sweep, and answered before its first reply to a ping (C1575, the rest of K4). A script got that in 53 of 96 waiting requests, and in none of 48 that were sent a second later. The record is the true one |
| P29 | 21 questions waited 1.01 to 3.35 s in a new cluster's first minute (C56). One more waited 1.07 s while a killed node started again, on full cores. One write waited 1.33 s at the start of `members`, while the host took a sixth of the time and the check itself lagged by 0.33 s |
| P32 | 3 of 728 questions waited 1.01 to 1.21 s in a rolling restart (K31) |
| P56 | `releases` first failed: the export of `tor-3` from 0.1.0's data had one more progress line, and was otherwise the same. The changelog lists that line, and `StoredDataTest` allows it. The checker now does too, and the phase then passed |
| P60 | In `adapters`, two answers about a healthy fabric listed the adapter's earlier pause among the entries that are not modelled, as removed, where the check wants none. That entry came with N1530's fix, and openflow.md describes it. No verdict or cause was wrong. Whether it should be listed after it has ended was not settled, so the checker is unchanged, and there is no id |
| P68 | The check prints `broken`. No count was wrong, but in `spool_rounds` only 5 seconds of traffic were complete, and it wants 6. With the replies logged, the same seed gave 4. In most other seconds of counting, `tor-2`, which counts nothing, had a gap in each span that was cut off and ended by a kill. Whether the spool should have vouched for it was not settled. |

`freed_tail` passed, and `freed_ids` showed no record of a freed incarnation. So the fixes of C1515, L1516 and C1517 hold where no peer restarts. `frozen_long` did not show W1518, which needs a slow third node.

## Figures

Of 516,974 acknowledged records that were audited, 0 were missing. The floods had 1,510,000 more acknowledged.
The simulator asked 2,219 questions: 0 wrong, 20 incomplete, 22 excused and 19 failed. Those that failed were in `crashes`, which kills all nodes.
Of 1,823 complete answers, none differed from a fault-free node's. The checkers caught 58 of 61 kinds of doctored record; a full run must catch all.

| Phase | Acknowledged | Missing | Replies checked | Simulator's changes, packets a second | Longest write, question (s), no fault | The same, in faults | Questions failed |
|---|--:|--:|--:|--:|--:|--:|--:|
| `crashes` | 88,427 | 0 | 12,202 | 1,999, 98,244 | 0.73, 2.81 | 0.39, 1.21 | 0 of 1,517 |
| `overload` | 21,295 | 0 | 822 | 15,999, 671,218 | 0.42, 1.01 | 4.91, 3.16 | 0 of 175 |
| `disks` | 49,968 | 0 | 9,749 | 2,002, 100,186 | 0.59, 0.99 | 0.21, 0.28 | 0 of 1,056 |
| `retention` | 44,067 | 0 | 7,234 | None | 0.41, 0.58 | 0.21, 0.33 | 0 of 1,178 |
| `members` | 58,230 | 0 | 8,207 | 2,001, 100,013 | 1.33, 3.35 | 0.53, 1.98 | 0 of 1,082 |
| `small_disks` | 43,596 | 0 | 8,397 | 502, 995,992 | 0.50, 1.13 | 0.34, 0.40 | 0 of 1,159 |
| `credentials` | 20,267 | 0 | 3,462 | None | 0.49, 0.74 | 0.07, 0.08 | 0 of 521 |
| `links` | 35,017 | 0 | 5,208 | 1,002, 50,449 | 0.53, 0.82 | 0.60, 0.52 | 0 of 745 |

The last two columns leave out faults in which no wait is promised:

| Fault | Longest write, question (s) | Questions failed |
|---|--:|--:|
| All nodes killed | 19.6, 8.7 | 53 of 116 |
| All nodes cut off from their clients | 10.2, 8.3 | 2 of 62 |
| One node killed, and another restarted | 4.3, 0.7 | 24 of 85 |
| A kill during a refill (C20) | 6.7, 0.5 | 44 of 356 |

In `catch_up`, a node that had been dead for 40 s was ready after 12.2 s, and the longest acknowledgement took 1.11 s.

## The earlier attempt, at 183c517

Another model ran both checks at once on six cores, and they starved each other. Eight phases under load ended, seven of them at a quarter of the load; `crashes` timed out, and few quiet phases ran.
No acknowledged record was missing. Its missed waits (P28 to P30, P32, P74) are neither finds nor passes. The parts of `promise-extra`, run singly, found C1515, L1516 and C1517, which are mended, and W1518, which is open.
