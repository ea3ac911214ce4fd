# Pinning answers and their cost

## The problem

The fixes after 1c5b57d doubled the waits, and nobody could say which had. `checks/seeds/compare.py` keeps only grades, takes about 28 CPU-minutes, and is not in CI. The redesign of diagnosis needs proof that a move changes no answer.

## Options

| Option | Verdict |
|---|---|
| Time the questions in CI | Not built. Machines differ by a third, and CI runs everything at once |
| Pin totals of the counts | Not built. One question that gets ten times dearer hides among 458 |
| Count the rounds of real recorders | Not built. They depend on timing, so they cannot be pinned exactly |
| **A line for each question, in virtual time** | Chosen. Two runs in separate JVMs agreed, in about 55 s on a busy machine |

Reads and rounds are counted by a view of the history. Replays and restarts cannot be seen from outside, so `Effort` counts them, at six places in diagnosis.

## What it showed at first

| Questions | | Reads | Rounds | Replays | Restarts |
|---|--:|--:|--:|--:|--:|
| Like oncall.yaml's, with the index and shared findings | 218 | 465 | 42 | 7 | 0.4 |
| Generated incidents, from raw records | 240 | 2,636 | 242 | 499 | 0.3 |

These are means, before the fixes of W9001 to W9043 and K10 were merged. With them the verdicts' totals were the same, and the rounds rose by 0.5% and 1.6%.

## Limits

A round here is any call of the history. A recorder answers most of those from the feed's memory, which the test lacks, so they are far more than its rounds to peers. Reads that are only run again after a batch was fetched count as rounds, and not as restarts. Only `why` is pinned.

## Through the feed

These pins missed K10's reads of 186 whole tables: their index is always level, and a table counts as one read. `FedAnswersTest` plays the same scenario into a real store, and asks through the real frames, index, tables and slices.
A question takes 3.63 rounds and 132 records with a level feed, and 3.57 and 132 with marks a second late. It has limits on the means and no line for each question, since what the caches hold depends on all earlier questions.
