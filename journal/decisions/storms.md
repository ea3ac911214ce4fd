# What a storm's question costs, and how to get it under 12 ms

**This is a measurement and a design.** [Alike switches as one](switch-classes.md) tells what became of step 1, and [judging an outage once](judging-an-outage-once.md) of steps 2 and 3.

## The problem

oncall's three large storms each bring 500 questions in 2 s about one outage, from different pairs. Each costs 26 to 38 ms of CPU, and must cost under about 12.
The plan was to share among askers whatever does not depend on the source rack, a step at a time. The measurements show that this is not enough:

- **The steps that do not depend on the source are 32 to 40% of a question.** Sharing all of them leaves 20 to 24 ms.
- **The spines' number accounts for up to half** of `one-plane` and `withdrawn`, and for little of `wall`.
- **A free search leaves 13 to 18 ms.** It takes both to get near 12: treat alike switches as one, and share the whole search.

## How it was measured

`experiments/questions` asked all 1,500 questions of a quarter of oncall, on five nodes in turn, in a warm process at c2927409. Peers' CPU is included. Every answer was right.
`experiments/questions/common-work.patch` gives a key to each forwarding decision, lead, replayed difference and read, and samples which is running. With it the 1,500 answers are the same byte for byte.
A key leaves out the asker's moment, and is *common* if askers in two pods needed it. Code between those steps counts as the asker's own, so the common share is a lower bound.

The machine had about three runnable threads for each core. One pass took 18 ms a question and its twin 28, so **trust shares and bytes, and take times to within a third.** Each breakdown is one pass.

    experiments/questions/run ask FOLDER every=3,spans=80-82+118-120+202-204 \
      spans=80-82,only=wall spans=118-120,only=deploy spans=202-204,only=gone

## The breakdown

Percent of a question, and in brackets the common part of that. The last column is a live run at half load (b4dac3b4), with other questions mixed in.

| Stage | `wall` | `one-plane` | `withdrawn` | Live, the three |
|---|--:|--:|--:|---|
| Tracing the window (`PairPaths`) | 6 (3) | 8 (3) | 10 (4) | 13, 13, 21 |
| Finding the loss (`Losses`) | 10 (1) | 18 (4) | 26 (6) | 15, 21, 19 |
| Route ids and the working flow (`Incidents`) | 13 (3) | 6 (2) | 2 (0) | 8, 4, 1 |
| The search (`SharedFindings.find`) | 51 (20) | 52 (27) | 49 (26) | 46, 45, 36 |
| Proof and caveats | 12 (3) | 11 (2) | 8 (1) | 15, 15, 22 |
| Inventory, JSON and the rest | 8 (3) | 6 (2) | 6 (2) | 2, 2, 1 |
| **Common** | **32** | **39** | **40** | |
| Saved if each common step ran once a node and second | 19 | 38 | 38 | |
| Mean ms, without the patch | 26 | 38 | 32 | |

Within the search:

| | `wall` | `one-plane` | `withdrawn` |
|---|--:|--:|--:|
| Tracing replays, with the differences that they ask for | 5.4 (4.0) | 15.8 (14.7) | 14.1 (12.7) |
| Other differences | 6.7 (4.6) | 5.2 (3.8) | 3.1 (2.6) |
| Following leads | 9.7 (5.9) | 6.9 (4.7) | 2.4 (1.3) |
| Reads that wait | 8.0 (3.0) | 4.8 (1.0) | 6.6 (1.7) |
| Rules' texts, and statements | 2.5 (2.4) | 2.4 (2.4) | 7.9 (7.5) |
| Between those: trails, pending changes, doubts, coverage | 18.5 | 16.4 | 14.5 |

Only sharing the *whole* search removes the last row. The source's own steps in the search are 12, 9 and 8% of a question, or about 3 ms.

`wall` shuts a pod, so its askers have 48 destinations. That is two askers for each node and destination, and a cache by destination saves little.
Sources are spread over 108 to 110 pods, so a cache by source pod saves little in any storm.

### What the answers have in common

In each storm all 500 answers have the same causes, relation, `confirmed`, trigger and share. Of a proof's 67 to 76 vertices, 53 to 62 are common.
Paths always differ. So do the place of the loss, its chain and its differential in `withdrawn`, where packets die at the source's own switch.

### What changes during a storm

Common selects of the present, by whether they found other versions for another asker:

| | `wall` | `one-plane` | `withdrawn` |
|---|--:|--:|--:|
| Selects | 6,566 | 1,094 | 1,310 |
| Changed: statements (`applied`, `sent`) | 29 | 68 | 205 |
| Changed: `tag_line`, and `plan` | 55 | 0 | 0 |
| Changed: others | 0 | 0 | 1 (`announce_line`) |
| Replayed route differences that changed | 6 of 222 | 0 of 378 | 0 of 543 |

So **it is statements that would end a judgement keyed by versions, and seldom tags.** Every switch's `applied` moves once a second. This is a quarter of the change rate; selects of spans were not counted.

### What grows with the spines

`experiments/questions/narrow` gives the same storms on 12 pods. Two spines a plane stand in for a perfect treatment of alike switches. Two warm passes each, not alternated:

| | `wall` | `one-plane` | `withdrawn` |
|---|---|---|---|
| 44 spines: ms; MB | 28, 18; 5.4 | 36, 26; 11.3 | 21, 33; 9.7 |
| 2 spines: ms; MB | 20, 20; 4.8 | 21, 19; 4.2 | 15, 16; 3.2 |
| 2 spines, with the patch: ms; the search's share | 21; 54% | 18; 59% | 15; 48% |

## The least that it could cost

An asker's answer names its own paths, counts and about 14 vertices of its own, and is 24 KB of JSON. So it must trace its pair, read its counts, and cite its own switches.
A healthy pair needs the first two, and takes 2.9 ms on the narrow fabric (6 to 11 on oncall). Showing that the shared judgement holds for this source takes about 3 ms more, and the JSON about 0.5.
**The floor is thus about 6 or 7 ms** with today's reads, without the asker's own citations. Only a shorter answer, or cheaper reads, would go below it.

These are estimates from the tables above, in ms:

| Option | `wall` | `one-plane` | `withdrawn` | Verdict |
|---|--:|--:|--:|---|
| Today | 26 | 38 | 32 | |
| Share each common step | 21 | 24 | 20 | No. It is six caches, and [one such lost](cheaper-causes.md) to the cost of its checks |
| Alike switches as one | 21 | 18 | 15 | Step 1 |
| Both of those | 18 | 13 | 12 | Still no |
| Share the whole search: the other stages, and 3 ms of checks | 16 | 21 | 19 | Step 2. For `wall`, this row and the next assume step 3 |
| **Steps 1 and 2** | **13** | **11** | **11** | `wall` also needs step 4 |
| End default windows on a common tick | | | | It would spare `JudgedInputs`, but changes answers and spends up to 1 s of the 3 s of freshness |
| Send askers to a node by destination | | | | No. Two storms would land on one node of three cores |

## The design

Each step can land alone. After each, `run ask` with `compare=` must find no difference, and `PinnedAnswersTest` must keep its digests.

### Step 1. Alike switches as one

It needs no state about questions, and ordinary questions gain too.

- **`index/SwitchClasses`**, kept by `ForwardingIndex`. Its key is a group's members and a destination prefix. It splits the members by what a trace would find on them, remarks and ids aside: routes, filters, rewrites, exits and ports.
  For each class it keeps the times at which members joined or left. A record of a member that bears on the prefix moves that member. A gap, restart or sweep puts it in a class alone.
- **`Tracer`** decides one `Stop` for each class, and `Walk` and `Shares` weigh it by its size. `Branch` and `Leak` hold a class with its members' times, so a rollout is one leak and not 44. Members are listed only for `loss.at`, `lagging` and a branch that is shown.
  Shares must be summed as they are now, or their last digits will change.
- **Replays** split a class by the rules' own inputs. `Likeness.fits` now repeats its lookups for every switch, which is 11% of `one-plane`. It should read each relation once for the class, and compare.
  `Statements.through` should take the class's least statement from the index; it now reads `applied` on 181 switches.
- Coverage stays a replica's word for each member (`IndexReads`). It is taken once for a class and frame of the feed.
- **Delete** `Stop.followers`, `Tracer.readAlike` and `WIDE_GROUP`, and `Statements.unlike`. A node without the index builds classes for the question by the same code.

### Step 2. One search for an outage

This is `Likeness`, lifted from one switch's replay to the whole search.

- **`causes/Roles`** names what belongs to an asker: its rack, prefixes, ToR, pod, and aggs by plane. It turns a select, tuple or branch into one with roles for those names, and back.
- **The key** is the destination's headers, the failing and working branches in roles and without ids, the controllers, and the version of the rulebook. It has no moment and no source.
  `began` is not in it, since `withdrawn` has ten. Keep the span of beginnings over which the search's reads from `began` find the same.
- **`causes/Judgement`** replaces `SharedFindings.Judged`. It holds the findings in roles, the replays for `countAlikeFor`, and two lists from `ReadSet.Noting`:
  - **`JudgedInputs`**, the common reads. They hold up to a later moment if no table has a later `DeviceMemory.lastChange`, or else if the select finds the same. One asker checks that for each new mark, and the others see the time through which it holds.
  - **`OwnInputs`**, the reads that name a role, and the rules' expressions that use one, such as a `glob` or a prefix test. Each asker makes those reads in one batch, and must find the same but for roles and ids. It then cites its own ids.
    Record times must be in the same order against `began` and the causes.
- **Statements are no part of the key.** Publish a judgement only if it is *settled*: nothing is missing or possible, `PendingChanges.of` and `hiddenBy` are empty, no key is late, `Deviations` is empty, the `Cut` was not widened, and the steps are under a fiftieth of the limit.
  A later statement then covers only inputs that were covered already. That argument is from reading `PendingChanges`, and needs a test of its own.
- **It ends** when a common input gets a new version, or when a device's coverage differs as in `ReadSet.standsIn`. A new tag ends it too, since proofs cite tags. That is rare enough, by the table above.
  A failed check of `OwnInputs` costs only that asker a search, which becomes a second model under the key.
- **Askers join** a search that is running, through a future in the cache. They must free their place while they wait, so `History` needs a way to the recorder's `PeerWaits.during`. If it is abandoned or is not settled, each searches alone, and the key is not waited for again until the next mark.
- **Delete** `SharedFindings.Asked` and its rule that a moment must be 3 s old. A loss of the past is then a judgement whose moment stands still, so keep `lasts` for those.

Build it in this order: first across moments for one pair, which needs no `Roles`; then joining; then `Roles`.
**Count first how many of the storms' searches are settled.** That was not measured, and live switches are often [late](replays-beside-rerouting.md). If few are, `Timing` and each late key's `SeenInputs` must join the checked inputs.

The danger is a use of the source's name that `Roles` does not see. An unchecked shared verdict once gave 51 wrong answers in 2,400.
So extend `SharedAnswersTest` to ask every hit pair of generated incidents both ways, with sources that have a filter, pin, drain or dead link of their own. Each check must have a test that fails without it.

### Step 3. The destination as a role

`wall` alone needs it. Without it, five nodes make up to 240 searches for 500 askers, and a question takes about 18 ms. It adds the destination's reads to `OwnInputs`, so the estimate of 13 ms is too low by an unmeasured amount.

### Step 4. Fewer route ids

`RouteIds` reads take 9% of `wall`, since every failing branch is cited and only one is shown. With steps 1 and 2 an asker needs ids only for the branches in its answer.

## Why none of it was built with the measurement

The largest common part is the tracing of replays, at 4 to 15% of a question. A `Counterfactual` does not only give differences: it also fills the question's `Reliance`, `Deviations`, `Cut` and step count, and answers rest on all four.
Sharing it means replaying those effects, for a gain that step 2 would replace.

## Wrong guesses

| Guess | Finding |
|---|---|
| Most of a storm's question is about the destination | The keyed steps that are common come to 40% at most |
| Tags would end a shared judgement too often | In two storms no tag line that was counted changed. Statements did |
| A judgement that lasts a second serves 50 askers on a node | In `wall` it serves one or two, unless it spans destinations |
| With few spines a question would be cheap | It still takes 15 to 21 ms, half of it in the search |
