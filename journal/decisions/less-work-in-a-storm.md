# Less work for a storm's question, outside the search

## The problem

[Alike switches](switch-classes.md) made healthy pairs cheap, but hardly helped oncall's three large storms. Their spines change within the window, and every asker has another source.
The aim was to halve all of such a question but the search's own logic. **It was missed:** those stages take a tenth to a third less.

Live stacks of the storms' seconds showed no one cost. No function had over 2.2% by itself. A question goes over its 176 spines about a dozen times, at 1 to 2 µs a spine, mostly in cache misses.
It also follows a rollout of 44 to 60 steps through six stages that each look at every branch of every step.

## What was built

The shares are of one question's CPU in `experiments/questions`, before and after. A change was not run alone unless the table says so.

| Change | Gain |
|---|---|
| **`Choice` asks the counts last.** It first looked whether an outage loses packets, which traced and read up to an hour before the window. Only then did it ask whether that could alter the answer | `Choice` fell from 5% to 1% or 2%. The ledger, 1%, is now built later |
| **A step of a rollout does less.** Its sets of sites and of enders are not built. A class's use, and a path's gaps, are found once. Chains of triggers that meet are climbed once | `Outages` from 4% to 2%; `RivalEdits` from 1.6% to 0.4%; `PathHistory.add` from 1.5% to 0.9% |
| **Only one working flow is cited.** Ids were read for every failing branch, at the moment before the loss too | `one-plane`, with the first row: 29 fewer reads of stores, and 0.9 fewer rounds. With nothing in memory, a tenth of the pinned questions take one round more |
| **`Likeness` drops a lookup that a wider one covers.** One rule wants `override(P, S)` absent and another reads those that overlap `P`, and each was replayed on every spine | `one-plane`: 9.2 to 8.0 MB, with some smaller changes |
| **A group that replaces another keeps its rows.** A flap gives an agg a second group with 43 of the same spines, and all were then decided alone. Now that takes a trace which reaches both. The index keeps the wiring of both | Finding the wiring anew was 1.2% of `one-plane`. The rows were not measured apart |
| **Exits come from the index while a group's members change,** and spines whose routes change take the exit of the first one that is wired alike | Exits: `withdrawn` from 3.8% to 2.2%, and `one-plane` from about 4% to 2.5% |
| **A switch on the way is asked for its counts only from just before it loses packets.** If an earlier second does not add up, all are asked again | Counts were 4% of a live storm, mostly in fetching blocks. The harness has too little traffic to show a gain, and no live run has isolated it. 26 of 240 generated questions take the extra round |
| **More reads travel with the counts** (`LikelyReads`): the statements from before the loss, the working flow's entries, and the entry that blocks | The fall in rounds below, beyond those 0.9 |
| The index answers `lacks` and `hasOnlyKeyed` without a lock or a look into a table. An unseen link makes a switch unlike its model, so that only models are searched for one | About 1% each |

## Result

1,050 questions of a quarter of oncall, after about 350 to warm up. Old (43421895) and new ran side by side on a loaded machine, once. All answers are the same, byte for byte.
The new side has none of the day's changes to the search, and lacks the exits and the last of the likely reads.

| | `wall` | `one-plane` | `withdrawn` | Simple faults | Healthy |
|---|--:|--:|--:|--:|--:|
| CPU, ms | 28.7 to 24.5 | 33.8 to 25.2 | 29.5 to 25.3 | 36.3 to 32.4 | 9.1 to 8.8 |
| MB | 5.9 to 5.4 | 11.7 to 7.7 | 10.1 to 6.9 | 9.8 to 8.7 | 2.1 to 2.0 |
| Rounds to peers | 5.2 to 3.6 | 3.0 to 1.1 | 3.1 to 1.2 | 4.5 to 3.5 | 0.7 |

An earlier pair, with only the first four changes, gave 28.6 to 29.4, 34.4 to 27.7 and 34.0 to 28.1 ms. So times are good to about a tenth, and `wall` may have gained less.
With everything, and the cheaper search, the storms allocate 4.6, 6.5 and 6.6 MB and make 3.2, 1.1 and 1.2 rounds. `FedAnswersTest` counts 2.1 rounds, from 2.6.
With groups of two taken as wide, `IndexedAnswersTest` passed on 30 fresh incidents.

In ms, by stage, from one profile before and one after all changes. They are of different runs:

| | `wall` | `one-plane` | `withdrawn` |
|---|--:|--:|--:|
| Tracing the window | 1.7, 1.8 | 3.8, 2.5 | 3.7, 3.6 |
| The counts, and the reads that travel with them | 4.3, 4.7 | 2.5, 2.9 | 3.3, 4.1 |
| Transients, outages and the choice | 1.7, 0.9 | 3.7, 1.4 | 4.2, 2.2 |
| Ids, and the traces that a search starts from | 1.6, 1.1 | 2.8, 1.3 | 0.6, 0.7 |
| Tracing replays | 1.3, 1.0 | 4.3, 2.6 | 4.1, 3.6 |
| Proof, caveats, inventory and JSON | 5.2, 4.8 | 4.5, 4.2 | 4.2, 4.2 |

## Not built

| Option | Why not |
|---|---|
| Rows for spines whose routes change | Each spine changes at its own instant, and that is a phase. Splitting a row at every step would cost more than deciding one spine does now |
| Replay `override(P, S)` once for alike names in a key, as is done for alike devices | 3% of `one-plane`. Late keys, rivals and witnesses all have effects for each key, and each would have to be copied |
| Have `Likeness` cut each spine's rows from one wider read | Estimated at 1 to 2%. The lookup of a spine's `switch` tuple, the commonest, has no wider read |
| Statements, or coverage, once for a class | Each is a replica's word about one device. The index holds neither |
| Ask the spines for their counts only if the ends' do not add up | In these storms they never do, so it would only add a round |

The first select of `applied` on an asker's own switch decodes all its statements since its last live set. That is about 2% of a live storm, and is the store's to cure.

## Wrong guesses

- **That the steps of a rollout were the cost of the window.** Walking the graph for all of them is 2 to 3% of a question. The first look at each spine is more.
- **That a group's members were read for their ids.** The search wants the whole group, but a result that long is not kept by id. So the entries that were used are now read as well. Reading only those cost `one-plane` 0.6 of a round.
- **That statements could be expected up to the window's end.** With marks 30 s late, the span then missed the loss, and `FedAnswersTest` found the late node's rounds too far above the others'. It now ends at the source's mark.
- **That fewer rounds would save much CPU.** The reads only move. What they save is waiting, which was 33 ms a round in a live storm.
