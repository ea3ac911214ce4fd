# W9010, W9011: replies are lost, and the answer says "it is over" or "No fault"

**Found by** a model playing an on-call engineer, at ca6e27d.

**How it showed.** Replies were denied from 14:00 for good, and the way there had a 2 s blip: `why` blamed the blip and said "it is over" (W9010).
Replies were denied for 40 minutes: "No fault... in this window" (W9011).

**Cause.** The way back was traced only for `no_fault`, and only over the window's last 5 s.

**Options.**

- Diagnose the reverse pair as well. That would search for causes twice, and its counts are of other connections. Not built.
- Trace the way back for every answer. An open loss claims no health, and is the commonest question in an incident. Not built.
- Trace it over the window if the answer has no loss, or one that is over, and look for no causes. Chosen: `LostReplies`.

`context.way_back` keeps its meaning, the loss at the window's end, and gains `began`. Those that ended are in `context.way_back_earlier`.
Either is in the first line, unless the replies were lost only while the packets were, as to a dead link.

Leaks are judged one by one, so that a standing deny of one host hides no wider outage. Start-up is left out by the rule of the way there.
A virtual IP's backend owes replies only since the rewrite.

**Cost.** Reads of the store and their rounds, for one question about 98 s of the tests' 12 switches, counted at `History`:

| History | No index, before | After | With the index, before | After |
|---|---|---|---|---|
| Healthy | 152 in 28 | 152 in 28 | 26 in 12 | 26 in 12 |
| An open deny | 279 in 58 | 279 in 58 | 221 in 53 | 221 in 53 |
| A deny that is over | 291 in 60 | 354 in 70 | 224 in 55 | 224 in 55 |
| Replies were denied | 152 in 28 | 225 in 42 | 26 in 12 | 44 in 18 |
| 40 blips | 338 in 105 | 401 in 115 | 349 in 100 | 349 in 100 |

The way back is traced again at each change on it in the window. That CPU time was not measured, nor was a large fabric.

**What is left.** Prefixes and backends that were gone by the window's end are not judged. A gap on a switch of the way back makes the answer
incomplete only at a moment when replies are shown to be lost. A flapping link whose every leak is under 5 s is not added up.

**Tests.** `WayBackTest`, `AnswerWordsTest`, and "lost replies come first" in the page's `faithful.spec.ts`.

## What was left

The way back now takes [the reverse question's losses](../decisions/laws-of-why.md#the-way-back), so brief losses count unless they are transients, and flaps add up.
Backends and prefixes that went are judged until they did, for the last ten such moments. A gap in the tables of the way back makes "no fault" incomplete. A gap in its counts does not.
Tests: the three of `WayBackTest` that name W9010.
