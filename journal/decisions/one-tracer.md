# One tracer, whatever the tables came from

## The problem

With the index, alike switches were decided once and nothing was read. One doubt about a span (a gap, a floor, the index's own age) sent a whole device to the store, where each of its seven tables was read and it was decided alone. Floors and age strike all switches together, so questions cost 10 to 30 times more ([C6501](../bugs/C6501-a-floor-in-the-window-made-every-question-costly.md), [C6802](../bugs/C6802-a-short-gap-made-every-question-costly.md)).

A healthy pair passes 186 switches each way. If memory cannot say what their routes were, the least is 372 reads, in one round, or about 8 ms. If it can, none.

## What was built

- **A table is the unit, not a device.** Each look goes to the index, and only one that it cannot answer goes to the store. Both fill the same `TableTimeline`.
- **Classes form from either** (`SwitchClasses`). A member's tables need only stay the same from the moment on, so spines that have restated are a class again.
- **Across a gap** the index serves as the store does. A restatement that forwards alike is not traced while nothing is lost.
- **Below a floor** it serves a table in which no version was replaced there, since a sweep takes only such versions (`IndexedTables`).
- **Before its own beginning** it serves any table but the routes, as far back as that had not changed. For that a trim keeps each log's last removal, and a load reads removals. Snapshots have a new format, and the old one is still taken.
- **Routes that were only retagged below the floor count as having stood** (`RetaggedRoutes`). The index keeps no retags, so only with that rule can it agree with the store. The trace that dates a loss still reads them, but is made only if there is something to date, and ends 5 s after the floor, so that questions share its reads.
- **Missing routes are read in one round**, on the switches that a trace of the present reaches. What is never asked for bears on no answer (`SelectsReadAlong`).

## What each step gained

One node in one process, with its real store, feed, caches and sweeps, on the 752 switches of `experiments/cliffs/cliff-fabric.yaml` in virtual time. Each cell is a question's mean reads and CPU in ms, for a healthy pair and then a broken one. The machine was shared, so CPU varied by a quarter between runs. The reads are exact.

| Case | Step | Healthy | Broken |
|---|---|--:|--:|
| All in the index | Before, and after | 4, 5 | 47, 18 |
| Every spine had a gap | Before | 3,166, 100 | 1,881, 76 |
| | Index across it, restatements skipped, no counts from spines | 306, 16 | 50, 25 |
| | 16 gaps checked for spools | 31, 12 | 50, 23 |
| The floor is in the window | Before | 525, 85 | 689, 93 |
| | Quiet tables from the index, and classes | 430, 44 | 633, 72 |
| | Retagged routes stand; no second trace with nothing to date | 27, 10 | 659, 73 |
| | No search for silent loss ([W8100](../bugs/W8100-a-fault-was-its-own-earlier-outage.md)); the second trace ends at the floor; caches outlast sweeps | 24, 10 | 106, 41 |
| Three hours ago, before the index begins | Before, in 12.7 and 7.4 rounds | 320, 28 | 239, 36 |
| | Classes from the store | 320, 22 | 239, 29 |
| | Quiet tables from the index | 308, 18 | 238, 25 |
| | Routes in one round: 3.0 and 3.3 rounds in all | 308, 13 to 17 | 238, 19 to 22 |

## Options that were not taken

| Option | Why not |
|---|---|
| On a miss, fill a `DeviceTables` for the span, keep those in a cache, and delete the reading of tables from the store | This was the plan. It was counted, and not built. A fill for two racks is 372 reads for each new pair, which is what a miss costs now, and the recorder already caches those. A fill of whole spines is millions of records at full size, again after each sweep. And `DeviceTables` cannot hold other spellings, unusual routes, silent restarts or other addresses, so the store's path would have stayed for them |
| A default window no longer than the age | It made healthy pairs as cheap as before (4 ms), but turns `expired` into `no_fault` for a shorter window, and does nothing for stated windows |
| A bit for each route that was ever retagged | At the full load nearly every route is, within minutes |
| Cut the span at gaps and floors | 176 spines end their gaps at 176 moments. Classes that hold from a moment on need no cuts |
| Classes of switches that are alike at the moment, whatever comes later | A withdrawal would break and form them 176 times |

## Answers

Old and new code gave the same JSON for 800 of 800 generated questions, half of them on swept histories, until retagged routes were made to stand. For that run groups of two formed classes. Seven then differed, all `unknown` in both: they name more switches as expired, or no longer end early for one that lags. On the large fabric all were the same, but for one such answer and those of W8100. With and without the index they are the same throughout.

`SwitchClassesTest` now compares with a tracer that is given no index and no class.

## Wrong guesses

- That deciding switches alone was the cliff. It was a quarter of it. The rest was reads, and the layers above them.
- That tables were all of a gap's cost. The spines' counts and the check for spools were 400 more reads.
- That a fault below the floor was costly because of its dating. Most of it was a search for a loss that did not exist.

## What stands in the way

- A fault from below the floor costs twice the usual, for the 186 route reads that date it. Only the store knows when a route was last retagged.
- A window before the index costs those 372 reads of routes: 13 to 17 ms, for a least of about 8.
- A copy that is behind its replica, or whose device restarted below the floor, is still left to the store whole. Its switch joins a class, but a healthy pair with no index at all takes 35 ms and 13 rounds.
- With everything in the index, tracing is a tenth of a question's CPU, and no part of it is over 5%.
