# The promise check at 21b97efb, and at the commits before it

By a model that wrote none of the product's changes but the fix of W5700. All ran on one 32-core machine, beside builds and CI.
**No acknowledged record was missing in any run.** The check is partial, and the waits were not measured on idle cores.

## At 21b97efb, seed 66001

The load average was 110 to 235. Phases under load had 8 cores and quiet ones 2, all shared with builds.

| Phase | Result |
|---|---|
| `crashes` | 0 of 124,324 records missing, and no wrong answer. **P20, P29, P31 and P32 broke**, as below |
| `disks`: full, empty, old and damaged | 0 of 66,183 records missing, and no wrong answer. **P29 broke:** 2 questions waited up to 1.8 s, the first on the new cluster. With two nodes out, 31 questions failed, which is allowed |
| `twin_faults`, `twin_sweeps`, `lagging_homes`, `old_incarnations` | Held |
| `twin_restarts` | The answers held, and 0 of 20,070 records were missing. **P31 broke** |

| Broken | Case | Cause |
|---|---|---|
| P29, P32 | 44 and 123 waits of over 1 s. Questions took up to 4.4 s with no fault, 1.7 s at a kill and 6.0 s in a rolling restart | Probably starvation. C56 and K31 show the same |
| P31 | A killed node in `crashes`, and an emptied one in `twin_restarts`, were not well within 60 s. The second was after 72 s | Their JVMs took about 20 and 27 s only to listen. Starvation is likely, and not proved |
| P20 | The simulator's repeats were refused as overloaded. No two answers differed | Probably starvation |

None was run again. These held in those phases: P1 to P14, P16 to P18, P21 to P28, P30, P35, P46, P50 to P54, P57, P71, P72, P83, P90, P92, P93, P113 to P116, P134, P148, P153, P155 and P160.
**Every other promise and phase was not checked at this commit.** `indexed` was stopped unfinished, for lack of time.
The fix of W5101 came later, and was only read. After its 32 guesses it leaves the answer complete, so that bug remains beyond them.

## At earlier commits

| Commit | Held | Did not |
|---|---|---|
| 9997968b | `small_fabrics` | `frozen`: [W5700](../bugs/W5700-unchecked-time-after-a-freeze.md), since fixed |
| dcb318b0 | `overload`, `heavy_drain` and `clocks`, on 12 cores of their own. `indexed` | `frozen` and `frozen_long`: P12 and P92 in 8 replies, each just after a zone woke and took the third node for down. That is [W1518](../bugs/W1518-frozen-zone-vouches-for-its-old-time.md), here also after only 6 s |
| 0d97882c | `twin_faults`, `late_spools`, `late_gaps`, `agents_in_faults` | |
| 23958795 | `twin_restarts`, `old_incarnations` | |
| 55cf3424 | `lagging_homes`, `sweeps`, `swept_ids`, `upgrade_in_sweeps` | `citations` held for 9 of its 10 turns, and met the check's limit of 600 s at a load average of 190. `twin_upgrade` did not end, for lack of a build of 1c5b57d |
| 70441550, which has the nodes' code of 21b97efb | `old_disks`, `twin_members`, `twin_upgrade`, `two_miss_a_sweep`, `twin_sweeps`, `swept_tail`, `restore_chain` | `split_drained` could not be set up, as below |

In `split_drained`, `node add` found no leader of the map's keepers with two of three nodes up. Node c had been killed 3 s after it last showed that no keeper had started, and then b was killed.
A founder that has saved nothing waits to hear all the founders. So a node that dies in a cluster's first seconds probably cannot keep the map while another is dead. That is inferred from the code, and is not fixed.

Overload and a drain under 1,000,000 packets a second were tried before the agent's window and the replicas' credit changed, and not after.

## Answers against f3c83a8

362 answers on new seeds were the same at 55cf3424, byte for byte: 150 about 25 generated incidents, and 212 on the pinned on-call scenario with 160 spines and the index.

## Changed tests

Every edit that removed a line from a test since f3c83a8 was read.

| Test | Judgement |
|---|---|
| `JudgedOutagesTest`, `KeptDifferencesTest`, `GroundsTest`, `SharedAnswersTest` | Only what tested the deleted cache went. Answers are still compared |
| `AlikeSwitchesTest` | Looser in form: a lookup may be covered by a wider one. Its users need no more |
| `SwitchClassesTest` | One more kind of oddity, so its seeds draw other cases |
| `RecoveryTest`, for C05 | It was expected to fail, and demanded what L1475 forbids |
| `RealFrrTest` | Split in two. Only a prompt commit must now give a complete answer, where the old test demanded it after any delay |
| `FedAnswersTest`, `StoredDataTest` | Stricter |
| The rest | As strict |

## At 56ab181, on cores of their own

To test whether starvation was the cause, the three phases that had broken ran once more with the same seed, on 8 to 12 cores each and beside no build. Another model ran them, which had changed only names and the simulator.
None of 170,845 acknowledged records was missing. P20, P31 and P32 did not break, so starvation probably was their cause. Two checks failed:

| Check | Case | Cause |
|---|---|---|
| P29, in `crashes` | One question waited 1.58 s, on the new cluster and with no fault | Not traced. It is like C56 |
| P10, in `disks` | Two `explain` answers gave an edit from 1.5 and 2 s later as a cause by key | Both were incomplete and named that edit's device, as [W1576](../bugs/W1576-cause-by-key-from-after-its-effect.md) chose. P10 speaks of complete answers, so the checker asks more than it does. The checker was not changed |
