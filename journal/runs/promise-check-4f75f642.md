# A check of the promises at 4f75f642

A model that wrote none of the product ran [the check](../../checks/promises/README.md) at 4f75f642, with seed 90417, each phase once. **8 promises were broken, 63 held and 18 were not exercised.**
Of 379,985 acknowledged records that were audited none was missing, nor any of a flood's 2.3 million. The simulator got no wrong answer to 1,700 questions. 57 of the 61 kinds of doctored record were caught, so this run does not vouch for the checkers of the other four.

23 of the 32 usual phases ran, in several invocations whose results were added up. **`small_disks`, `zones`, `clocks`, `credentials`, `adapters`, `runbook`, `replacements`, `commands` and `interfaces` did not run**, for lack of time, nor did the three extra phases.
The check had 8 of the machine's 32 cores, at a load average of up to 79. The short programs that reproduced its findings shared those cores, for seconds at a time.

## Broken

Each wrong answer was asked again of a history in memory, at this commit and at 8018822.

| Promise | Cases | Explained by |
|---|---|---|
| P10 | In `retention`, one complete `explain` cited a version of a key that had been replaced a second earlier | The product, and new since 8018822: W280, below |
| P20 | In `retention`, one complete `why` lost its `began` and its earlier working flow when it was repeated after a sweep | The product, and new since 8018822: below |
| P21 | In `without_rules`, undoing the causes of 1 answer in 84 leaves a quarter of the loss | The product, and the same at 8018822: below |
| P21, P34, P41, P49 | `ended` in 3 of 91 answers of `with_rules`, and `began` in 3 of 37 of `by_key_with_restarts`. The same questions after sweeps and in copies | The checker, which has not been changed. It expects the times of the pair's loss, as 8018822 gave them. They are now those of [the outage of the headers named](../../docs/answers.md#fields), and true of those. The rest is in `context.earlier` |
| P29 | 4 questions of 1.0 to 1.5 s in `overload`, and 2 of 1.2 and 1.4 s in `crashes` | Probably [C56](../bugs/C56-cold-cluster-answers-slowly.md): all came in a new cluster, before any fault. A compiler shared the cores during those of `overload` |
| P32 | One question of 1.2 s, as the first node of the rolling restart stopped | Probably cold code: all five nodes had been killed 16 s before, and each took about a second to answer. That is not shown |

### A citation of a replaced version

A key is set at 8 s and at 9 s. Another device derives an entry from it at 10 s, and again at 10.4 s because a second cause has changed. The rule that each change needs an edit of its own
gave the first derivation the version of 8 s, in a complete answer. Asked at 11 s, the answer was complete too, and had that of 9 s. It takes no fault, sweep or skew.

### An answer that changes with the floor

A deny stands since 5 s, and the window is 200 to 210 s. With a floor of up to 199.9 s, `began` is 5 s and the working flow is the `earlier` one. With a floor of 201 s, `began` is null and the working flow
a `neighbour`, and the answer is still complete. The cause stays right. At 8018822 the answer does not change.

### An edited deny behind a removed route

An app declares no rules. A route is removed, a deny of one /26 is added, and that deny is then edited to another /25. The answer names the removal and the edit as `each_sufficient`, and is complete but not confirmed.
Undoing both brings back the first deny, whose insertion is not named.

## The part that stopped

`late_record` waited in vain for a complete listing. Its writer restarts, and neither says `restated` nor records its key again, which `tuples` now calls a gap on purpose (L73). The part needs a `restated` line.

## Beside the check

**A shed packet that no gap covered (L81).** A run at full scale had broken `no_silent_loss`, and the text was lost. Reading the simulator's test of a packet, and then `PacketSearch`, led to this: the list was complete and empty
if the packet lay in a recorded gap of a switch that was not on the tables' way at that instant. So it was for one in flight 50 ms after a discard, and for one that ended off the way and was counted there. 8018822 does the same, but seldom sheds.
Whether that run met this is not known: the simulator also counts a listing that is refused as busy against `no_silent_loss`. No phase here broke it.

**Refused questions.** During the flood of `overload`, 37 of the askers' 87 questions were refused, and 69 of the simulator's 176 in the whole phase. P15 allows that. The flood was of loads and of `losses`, under the same credential as the questions.
At 8018822 the same phase refused none of 60 and none of 176, and broke no promise, though a question waited up to 5.0 s in the flood, against 2.7 s now.

**Too many writes make questions fail, which breaks `available`.** So the outside check's trial of that was run too, once at each commit, on the same 8 busy cores: `python3 -m checks.promises local overload`.
Every other checker held at both.

| | 4f75f642 | 8018822 |
|---|---|---|
| Questions that failed in the overload | **308 of 519**; the first was refused with "try again in 11 s" | 10 of 567; the first was incomplete, as `in_flight` |
| The simulator's questions that failed | **236 of 540** | 0 of 540 |
| Longest question with one slow disk | 4.4 s | 0.9 s |
| Longest write in the overload | 10.0 s | 13.0 s |
| With no fault | 14 questions incomplete, as `in_flight`; the longest took 3.4 s | 14, and 2.1 s |

The overload adds no askers. Their questions take longer, so they pile up, and the node then treats their credential as a flood.

## Afterwards

At a7a8fd48 the same short programs show L81 and W280 mended. The answer that changes with the floor, and the edited deny, are as they were.
`retention` was run there with the same seed, which the totals leave out. It lost none of 29,100 records, P10 held, and P20 was broken twice, first by a repeat about the same pair.

## Promises that the list lacks

The documents have gained these since 8018822. The check has no row for them, and does not read their fields.

| Promise | Source |
|---|---|
| Bulk reads, packets, counts and questions give way to changes, in that order, and `status` and the metrics say what did. Waits are normal within 10 s of an overload's end | operations.md, replication.md |
| A flood gets 503 with `Retry-After` unless it begins within 0.6 s. Another credential's questions are not refused for it, and exports do not keep loads out | operations.md, api.md, limits.md |
| A packet that was shed is inside a gap that `packets` names. Counts and packets are called `expired` only if no replica that is up has them | operations.md, storage.md |
| A replica that is a second behind is passed over and copies what it missed, at a pace that gives way to changes | replication.md |
| `trigger` is the change at which the loss began, and a cause that rests on a guess is `possible`, in an incomplete answer | answers.md |
| `share_bounds`, `total_share`, `observed` and `packets_at_most` give a loss only its own drops | answers.md, traffic.md |
| Racks on several switches or inside others, `protocol`, and fields that are not understood | forwarding.md |
| A citation by key is right between clocks that differ by up to 3 s, or incomplete. The ledgers share one clock | model.md |
| A cause that is cited during a sweep is kept or never shown. Sweeps wait for a node of an older release | storage.md |
| A device that a backup lacks has a gap before the restore, and a copied data folder counts as lost | backup.md, replication.md |
| What 8018822 stored opens, and nodes upgrade one at a time. `releases` has only the files of 0.1.0, and no phase mixes releases | CHANGELOG.md |
| `no_fault` on probes is complete only if a missed path has a chance under 1 in 1,000; the newly masked forms of secrets | traffic.md, config.md |

The requirements' targets for waits, load and cost are not in the list either, but for P27 and P82.
