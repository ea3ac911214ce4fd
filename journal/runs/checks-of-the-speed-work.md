# What a tester and a second reader found in the speed work after e7ffd55

Both reports are as they came. [The account of that work](speed-after-e7ffd55.md#checks) says what was done about them.

## The tester

By a model, on 530840e8, d98a5e2a and 93da8d44, on a very busy machine.

### Found
- **W8500** (rank 3, new): a link or port that fails behind a wide drop on the same switch was left out of a complete `incidents`. Fixed in c2ce27ef; both forms of its script pass at 93da8d44.
- **W8501** (rank 3, mild): a main route that turns into a loop behind a wide dead next hop is listed for 15 of its 30 pairs, and the list says complete. e7ffd55 said incomplete. Open at 93da8d44.

### Held
- **The same stated window of each node**, one of them e7ffd55, on random histories of 68 switches: about 8,500 rounds of `why`, `trace`, `tuples` and `changes`. They had gaps, restarts, skipped incarnations, retagged routes, windows before the index's horizon, sweeps every few seconds, counts, kills, pauses, an emptied disk, an added node and a drain. No two complete answers differed in verdict or causes. Incomplete ones differed in `missing` and `context` beside e7ffd55, and in more during a sweep.
- **Two faults in a row** for 220 s on three nodes, with an independent judge, and a backup and restore: nothing acknowledged was lost, and no cause, table or count was wrong. One write of 2,627 took 5.75 s, at the start. One window on the restored node came back with its end cut to the whole second (not looked into).
- **`incidents` against `why`** on about 115 random sets of overlapping wide and narrow faults: only the two finds, and the documented older pin.
- **220 agents** through a kill, a pause and an emptied disk: `durable`, `fresh`, `closed` and `deterministic` held, and no answer of 506 was wrong. 29 were needlessly incomplete; those that were looked at said `lagging`.

### Leads (each seen in one run, none repeated)
- With 220 agents, acknowledgements rose from 0.5 s to 8.7 s at p99 in the 30 s after one node came back empty, and were still rising when the run ended. Packets fell to 0. After the plain kill they peaked at 1.5 s, 15 s after the return. The JVMs ran without their optimizing compiler on shared cores, so slow handshakes may be the cause. Not compared with e7ffd55. It may be the 75 s stall's kind.
- `context.rewritten[].ended` of a complete answer was the floor, for a rewrite removed 3.6 s below it. e7ffd55 left that rewrite out.
- A window of 1 s near the floor was `expired` for one switch on new nodes, and complete on e7ffd55, twice in a row.
- A node that had just let old counts go said `expired` while its two peers still answered completely. This follows from C8150's fix.

### Not tried
Trimming the index by size; a new address block; the second queue under a flood; `why --from`; 1,000 agents; `flush` and `close`; that no swept id shows, other than by comparing nodes.

## The second reader

A model that wrote none of the changes read every old test, judge and script that differs between e7ffd55 and 3dbe1df68, against step 5 of the rules for tests. It built and ran nothing, so every finding is from the code, and no edit below has been tried.

### Eased

#### 1. The law of late data (`Trial.differenceFromEarly`, W7402)

Five of the six seeds pass because the product was fixed. Seed 75800282 passes because the law changed. W7402's own entry had listed it as part of the bug.
The author has a case: docs/answers.md already said that an open fault does not wait for counts, and that silent loss beside it goes by those that have come. But it does not say that `complete` can be taken back. docs/diagnosis.md says that asking again repeats a complete answer, and the simulator's repeat check compares `complete` first.

**What now passes.** A complete answer about an open fault, whose repeat with all the data is incomplete. The excuse is also wider than its reason. `Why` adds that entry only for the destination's switch, and only if the silent loss is newer than the fault. The law accepts any one `unrecorded` entry, of any device, beside silent loss of any age. So an early answer that overlooked an unrecorded cause or origin passes too.

**Smallest edit.** Delete the inner `if` and `lacksOnlyTheCauseOfSilentLoss`. Move 75800282 to a test that is expected to fail, and list that part of W7402 as open.
If the behaviour is meant, say so in docs/answers.md, and require that the entry names the destination's switch and that the silent loss began no earlier than the fault. That is a narrower excuse, and still not as strict as before.

#### 2. The repeat check of `deterministic` (`Auditor.checkAfterwards`)

The old check was wrong for margin.yaml, since an answer from before a sweep may rightly have expired. But the new one skips such questions altogether. It goes by the window that was asked, and a default window of 900 s is never within an age of 360 s.
An older flaw makes that worse. `Tally.answered` keeps a right answer of the load when `n % (1 + n / 50) == 0`, which is never true after n = 2,450. At 100 questions a second that is the first 25 s of questions, and all of those are too old at the end.

**What now passes.** In margin.yaml no right answer of the load is repeated. At most two scripted questions are (`wall-when-slow` and `one-plane`), and none from the drain or the return. Nodes that give different causes after a sweep or a move would pass. No older scenario loses a check by this change, but the older flaw limits every run to its first 2,450 answers.

**Smallest edit.** In `Tally`, keep when `n % Integer.highestOneBit(1 + n / LOAD_ANSWERS_KEPT) == 0`. In `Auditor`, restore the old condition. In `checkRepeats`, excuse only a repeat that is incomplete with nothing but `expired`, of a load question whose stated window is no longer kept.

#### 3. The grading of long windows (`QuestionSchedule.add`)

`Scorer` is unchanged. What changed is who gets `allowExpired`: not only the long questions, but every healthy pair's question with the default window. That is about 30% of margin.yaml's steady load, from its first question on. After a sweep the manual allows it. Storms, and faults within the age, rightly get no such leeway.

**What now passes.** `unknown` with `expired`, for any of those, is graded right, even in the first six minutes, when nothing has been removed. Nothing compares it with a floor, and the report does not count such answers apart. A node could shed that work by saying `expired`. The old judge failed it. No older scenario is affected.

**Smallest edit.** Add `&& !scenario.keeps(0, at)` to `needsExpired`. That fits the settings of `experiments/margin`. A cluster that `sim run` starts itself has `min_stay = 5s` and sweeps the history early, so for this scenario it needs the default stay too.

#### 4. `SwitchClassesTest`, for answers only

For traces it is stricter: the reference has no index and no class, and three set-ups are held to it. But answers are still compared with `new Diagnoser().why(...)`, which formed no classes before and does now. So `tracesAndAnswersAreThoseOfTheRawRecords` compares classes with classes.

**What now passes.** A mistake of classes that shows only in an answer (its places, shares, causes or vertices), alike with and without the index. Only the pinned answers of other fabrics would catch it. Also, and not among the author's reasons: the sweep with classes now calls `movePast`, so it no longer tries `forget` on a class, which the product uses to go back in time.

**Smallest edit.** Give `Diagnoser` a switch for tests by which `classOf` returns null, and take the reference answer from that. Without touching the product: pin a digest of the 190 seeds' answers as e7ffd55 gives them with no index. Add one sweep with classes and `forget`.

#### 5. The script of C6502

Its limits and load are the same, it slows the node sooner, and it still fails, so nothing was made to pass. The old wait could not stay. But that wait was the only proof that shards were moving, and nothing replaced it: the shards left on the node are only printed.

**What would now pass.** A drain that moves nothing, and so gets nothing refused. That is C6844, whose script was removed.

**Smallest edit.** Read the node's number of shards before the drain, and add a fault if it has not fallen at the end. Until then and beyond, do not count C6502 among the scripts that pass: the original cannot set up, and this one fails.

### margin.yaml is not as hard as the aim

It has the 20 minutes, the full rates of changes, packets and questions, the ages of 6 minutes, a kill inside a storm, a storm in each phase, and the limit for each minute. Any refusal fails it, and no span is excused. It falls short in these ways, besides 2 and 3 above:

- **The drain, the return and the half cores are comments.** Only `experiments/margin` takes those steps, and the report does not show whether it did. `sim run scenarios/margin.yaml` can hold without them.
- **So C8208's script cannot show C8208.** It only plays the scenario, and drains nothing. It would fail for the load alone (K25), and pass once that is mended. *Edit:* have it start a cluster and run `experiments/margin drain` beside the scenario, as `rehearse` does.
- **Nothing shows that the long windows miss the index.** Since C6504's fix the index keeps its past while it has room, and after the first sweep nothing older than the floor is left anywhere. Before the sweep a long window cost 20 ms, and a default one 18 (journal/runs/margin.md). After it, both reach below the floor. So the long ones try the floor, and perhaps never a read from the store. *Edit:* report the share of questions that read routes from the store, and shrink the index until it is a twentieth. Until then, drop "further than the forwarding index does" from the purpose.
- **The drain need not end.** The node is taken back after 240 s, whatever is left (15 of 154 shards in the one full run).
- New faults come at 0.9 a second, for oncall.yaml's 2, and its burst on all switches is left out. The journal gives a reason for the first.

That aim is not met in any case: the one full run collapsed at the return.

### Not eased

| Test | Verdict | Why |
|---|---|---|
| `SweepFaultsTest` | Rightly changed | A sweep now waits out an absent node. The old case waits a minute of virtual time against a stay of 30 days, and asserts the same. The wait has its own test, at 29 and 30 s. K4's expected failures stay |
| `AdmissionTest` | Rightly changed | The two removed tests pinned the rationing that was C6503. The rewritten ones pin the new limits exactly, and still show that neither full cores nor delay alone cuts questions back. Recording is less protected than it was, by design; whether that has a part in C8208 is not known |
| `WideIncidentsTest` | Rightly changed | The old input is now answered completely. The same assertions hold the case that is still sampled, and three expected failures became plain tests. The old input itself is in no test: three more lines would assert that it is complete, with 510 pairs |
| `ListingFeedTest` (N9023) | Rightly changed | The fix is in the router's script, so the input has its new stamps. The old input, which a router with the old script still sends, is still read wrongly and is no longer in any test. The changelog says so |
| `BelowIpTest` | Stricter | The old expected failure passes on the same input, and what is left has a new one |
| `FeedTest` | Stricter | It tests selects and not a helper, and renews the index. One case went because an old skipped incarnation is now doubted too |
| `ForwardingIndexTest`, `RecordingThreadsTest` | Rightly changed | Trimming by size, and a new priority, were meant |
| Pinned answers | Rightly changed | Four take 8 more reads and 7 more rounds, a stated cost. No digest changed |
| `LawsTest` | Stricter, but for 1 above | Six seeds for two, and no longer expected to fail |
| `HomesTest`, `DestinationsTest`, `SlowPeerTest`, `OtherCopiesTest`, `TwoCutsTest`, `ReadsAfterAMissedSweepTest`, `UnevenFeed`, C6641's script | As strict | Signatures, helpers or a comment |
| The other changed tests | As strict or stricter | Only additions |
| `Figures`, `Report`, `Tally` | Stricter | A limit for each minute, in which a miss counts as an endless wait |
| Scripts of C6501, C6503 to C6505, C6800 to C6802, C6844, C9005 and C9006 | Rightly taken out | Their authors report that they pass, and each bug has a unit test. By those reports, C6505's passes on idle cores only (46 refused on overloaded ones), C6501's narrowly, and C6800's last ran before later changes to admission |
