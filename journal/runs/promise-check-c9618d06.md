# A check of the promises around c9618d06

A model that wrote none of the changes under test ran [the check](../../checks/promises/README.md) with seed 61129, in batches, each on the newest commit. It was the first independent test of direct links, direct journal writes,
catching up by sealed blocks, the feed, the forwarding index and `trace`. **9 promises were reported broken, 65 held and 15 were not exercised.**
Of 316,137 acknowledged records that were audited none was missing, leaving out the run with the faulty audit, below. The simulator got no wrong answer to 1,647 questions. 58 of the 61 kinds of doctored record were caught.

| Commit | Phases |
|---|---|
| 322a8dc1 | `crashes`, `disks`, `links`, `members` |
| 039c364e | `overlaps`, `overlaps_by_key`, `agents`, `moves`, `runbook`, `citations`, `returns`, `releases`. A first, longer `indexed` was stopped unjudged, since it would have passed the time limit |
| c9618d06 | `indexed`, `retention`, `overload`, `credentials` |
| eb6b6a10, with two fixes and the corrected checkers | `indexed` and `overlaps` again; `overlaps_without_rules`, `sweeps` |

So 18 of the 33 usual phases ran, and no one commit had them all. **These did not:** `small_disks`, `zones`, `clocks`, `spools`, `adapters`, `stores`, `replacements`, `commands`, `restores`, `backups`, `heaps`, `outages`, `budgets`, `edges`, `interfaces`.

The check had 6 of 32 cores, where it wants 8, at a load average of over 100 at times. Builds and tests shared those cores during `retention`, `overload` and `credentials`.
The whole virtual machine also stood still several times, once for 95 s: no client sent anything. So the waits say little.

## Broken

| Promise | Cases | Explained by |
|---|---|---|
| P21 | In `indexed`, a complete answer was about 15 ms of a repair, and blamed the repair's own line | The product, and new since a7a8fd48: [W360](../bugs/W360-step-of-a-repair.md). Mended |
| P21 | In `without_rules`, 40 s of total loss were listed as two outages of 0.5, with no `total_share` | The product, and the same at a7a8fd48: W361. `Descriptions.at` compared two sums that were each capped at 1, so it missed the rest once a whole pair of prefixes was lost. The causes were right. Mended after the run |
| P21 | One `began` in `with_rules`; one total outage in `indexed` | The checker: below |
| P71 | After a sweep, one `why` in 96 got status 500, also in a restored copy | The product: C95, which had just been mended. On one real node it fails at 039c364e and passes at c9618d06 |
| P1 | `indexed` called 7 records missing on every node | The checker. They were its 7 `restated` lines: below |
| P29 | 14 questions of up to 3.9 s with no fault, and 8 of up to 1.7 s beside a paused or killed node | Probably [cold code](../bugs/C56-cold-cluster-answers-slowly.md) on too few cores. That is not shown. At 4f75f642, on 8 cores, there were 6, of up to 1.5 s |
| P32 | 11 questions of up to 1.6 s in the rolling restart | Likewise. There was one |
| P7, P29, P36, P71 | In `retention`: waits of up to 103 s, 12 `status` replies with no floor, and two 400s for a window "still to come" | They came as the machine woke from its 95 s. Cluster time [steps only after 5 s](../../docs/replication.md) |
| P63 | A takeover got incarnation 3, and not 2 | Probably a claim that was not decided, whose number is never tried again. That is safe, but agent.md says "the next free number". The checker is unchanged |
| P69 | Changes over their budget were not seen to be refused | Probably the part's timing. All three nodes logged that they refused, and the probe got a 422. It moved on, and the last node took it once the sweep had made room. The checker is unchanged |

A node that had just restarted held a few writes for 7 s, while it refused the rest with 503. Clients that move on did not wait.

## Changes to the check

Someone else has yet to agree to these.

| Change | Why |
|---|---|
| `began` is the first beginning of the headers that are lost at the moment described | [answers.md](../../docs/answers.md#fields). It was that of the pair's whole loss |
| `ended` leaves out outages that were total before the window and the newest outage began. The pair's last end must still be listed. A null end of a loss that is over passed, and now fails | [the manual](../../docs/answers.md#outages). The three cases of seed 90417 are of this kind |
| A total outage may show as `total_share` | answers.md |
| `late_record` sends `restated` | A restart without it is a gap |
| The audit fills in a `restated` line's relation, key and value | An export does. No earlier audit had such a line |
| The new phase `indexed` | The overlapping faults were among too few devices, and too old, for the index. At eb6b6a10, 382 `why`, 390 `trace` and 392 `tuples` answers were complete, and all right. Nothing outside shows that the index gave them |

## Beside the check

**Power loss**, at c9618d06. A shim lost, cut, zeroed or tore what three nodes had not synced. All of 43,513 acknowledged records came through 10 cuts, half of them of all nodes at once. It had no sweeps, moves or packets.

**`python3 -m checks.promises local overload`**, at c9618d06, broke `available` and `fresh`. The machine stood still for 15, 28 and 11 s during it.

| | c9618d06 | 4f75f642 |
|---|---|---|
| Questions that failed in the overload | 0 of 475 | 308 of 519 |
| The simulator's questions that failed | **42 of 540** | 236 of 540 |
| Longest question with one slow disk | 2.7 s | 4.4 s |
| With no fault | **24 of 1,671** questions failed, the first as `in_flight`. The longest took 11 s, as long as a standstill | 14, and 3.4 s |

All 17 cases of `fresh` came within two seconds of a waking. `status` and `tuples` went by the old cluster time, so they named no device as lagging. The promise says that it holds beyond one failure. When all nodes freeze together it does not, until cluster time steps.
