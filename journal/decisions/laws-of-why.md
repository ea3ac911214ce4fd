# Holding `why` to laws

## The problem

In under an hour, one model found nine wrong answers on one healthy node. Three rounds of fixes had each followed the cases that were seen, and diagnosis had grown to 60,000 lines.
The oracles of `sim generate` had passed 4,000 answers of the same build. They say what the answer should be, so they cover only what their authors thought of.

Nearly all of those bugs break a law that needs no oracle. `LawsTest` checks six.

## The histories

Each seed gives a minute of three leaves and two or three spines, with an app that runs on the engine, declares its rules and makes statements. Switches take 5 to 300 ms to apply a write.
Two to eight steps follow: filters, exemptions under `not`, pins that discard or loop, rewrites, drains, link failures, bad deploys, silent loss, and a rack that moves. Two in five edit or undo an earlier one.
Both directions have counts, from a plain walk of the tables that shares no code with diagnosis. Four questions are asked of each, some about under a second.

They have no restarts, gaps, sweeps, dead switches, probes or recorded packets, and no app without statements.

## The laws

| Law | What is compared | It fails |
|---|---|---|
| The future does not matter | Every field, with and without the steps after the window. Not within 5 s of a link's failure | If a repair is looked for 5 s too far: 8 of 102 cases |
| Late data does not matter | A complete answer with up to three devices up to 12 s behind, and the answer from all the data | If no counts are waited for: 10 of 669 |
| Shortcuts do not matter | With the index and warm caches; and with rules that read a serial number, so that no two switches share a replay | At 7e1790c: 1 of 452 |
| The way back is a way | `way_back`, and the loss of the reverse question | At 7e1790c: 16 of 194 |
| Counts are believed | Lost packets are never "no fault". An observed loss lost some, and a total one delivered none | If counted loss is dropped: 23 of 338 |
| Confirmed means that it works | Each joint cause, or all the others together, is undone in a longer history, and its packets are sent again | If every relation is `joint`: 23 of 60 |

CI runs 60 seeds. Three runs of 500 unused seeds each found breaches, which were mended. This is the fourth run, of 2,000 more: 500 each from 75600000, 75700000, 75800000 and 76000000.

| Law | Cases | Broken | Of those, after the last fixes |
|---|--:|--:|--:|
| The future | 3,386 | 0 | 0 |
| Late data | 20,668 | 15 | 6 |
| Shortcuts | 15,726 | 0 | 0 |
| The way back | 6,900 | 2 | 0 |
| Counts | 11,997 | 0 | 0 |
| Confirmed | 1,419 | 0 | 0 |

7,863 of the 8,000 answers from all the data were complete, which is 98.3%. The last column is of those seeds alone, run again.
The last six were mended later: see [W7402](../bugs/W7402-late-counts-still-change-remarks.md).

Of `sim generate`, the first 40 incidents of `checks/seeds` have the same 78 incomplete answers as before. 40 unused seeds from 75900000 have 63 incomplete answers of 1,600. Neither has a wrong one. There was no time for the other 200, or for the random filters.

### What the law of late data excuses

As first written it failed in 35 of 1,002 cases, nearly all by design. An outage that the tables show to go on waits for no counts, since those are the first thing that an overloaded switch delays.
Waiting would make the commonest question of an incident incomplete just when it is asked. So the law lets an early answer differ in these ways, and the manual now says so:

- It may say that it does not know: `traffic` or a rewrite's `line` is null, or the evidence is `predicted`.
- While an open fault's counts are late, its shares and any silent loss beside it go by those that have arrived.
- Shares may differ by 0.005. A window of under 4 s is counted over a few more seconds, and those differ if its end was pulled back.

The verdict, causes, proof, symptom, places, beginning and end must be the same.

## What they found

- **The way back** differed from the reverse question in 17 of 354 cases, with [W6200](../bugs/W6200-no-fault-while-replies-vanish.md)'s first fix in.
- **[W7401](../bugs/W7401-late-data-changes-remarks.md)**: ten ways in which late data, or the time of asking, changed a complete answer. One had come with the fix of W6605.
- **[C7400](../bugs/C7400-moved-rack-stays-in-flight.md)**: only 226 of 240 answers were complete, and six of the others were about a moved rack.

## The way back

It had its own search for loss: its own rule for transients, its own shares and dates, and its own idea of what to wait for. Four bugs were cases that this copy lacked.

| Option | Result |
|---|---|
| Add the counts to the copy, as a screen before the reverse question | The first fix of W6200. It cost every healthy answer a round, and `FedAnswersTest` failed. The law still failed |
| The same, with the replies' counts read along with the pair's | 2.19 rounds a question on a node |
| **Take the reverse question's `Losses`, with no screen** | Chosen. 2.17 rounds on a node. From raw records, the on-call questions take 8,211 rounds for 8,071 |

Two differences are left, since replies are not the reverse pair's own traffic: single ports do not count, and headers that are owed do.
The price is that a switch which is behind, or has a gap, on the way back alone now makes more answers incomplete. That reverses [W2200](../bugs/W2200-way-back-made-whole-answers-incomplete.md).

## What failed

- **Waiting for every switch that was on the way at any time in the window.** It mended one case of the law, and made an answer incomplete whose packets die before they reach the silent switch. Only the latest loss's own time is waited for. So a switch that is behind, and no longer on the way, can still hide an earlier outage.
- **Finding the reverse pair's racks again** cost the on-call questions 186 rounds, and threw if that read failed. They are the pair's own, reversed.
- **Waiting for gaps in the way back's counts** left every restart incomplete.
- **One replay at the moment before a repair**, in place of the several that `BeforeRepairs` reconciles, was not built. W6353, W6609, C6611 and W6610 have local mends, and [W6610](../bugs/W6610-rollback-makes-an-old-drain-a-cause.md) is still incomplete.

## Lines

Diagnosis had 60,334 lines at 7e1790c, and has 63,030. The fixes of `why` added about 1,130 and deleted about 450. The rest came with the lists and `check`.

Deleted: the way back's own rules for transients, start-up, unused headers, shares, dates and doubts; `ExpressionCost`'s second list of what a step uses; the second reader of `first_look`; and the dependence of a question's counts on when it is asked.
`LostReplies` is no shorter for it, since it now also follows backends that have gone.
