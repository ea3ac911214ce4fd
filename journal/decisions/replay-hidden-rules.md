# Replaying a rule that is not what the app declares

## The problem

Replay runs the declared rules. If an app breaks one, replay is right only where it has noticed. Of 1,000
generated undeclared mutations, 13 got a wrong answer, and 11 of those said confirmed.

I expected the trouble to be what a hidden rule does with other inputs. That was 2 of the 13. In the rest, the
bug had not been noticed at all: a failure had already taken away the tuple that the bug omits, so the deploy
left nothing on the failing branch. Undoing the failure then "restored" the tuple by a rule that no longer ran.

## Options

| Option | Outcome |
|---|---|
| Say incomplete whenever a rule is known to be broken | Not built. It misses those 11, and fails every plain undeclared bug |
| Say incomplete whenever an app was deployed during the outage | Not built. Deploys near a fault are the commonest decoy |
| Infer the real rule: try each one-step edit of the text, and keep those that reproduce the record | Not built. It would be the generator's mutations run backwards, so its score would say nothing about real bugs |
| Read what the deploy did to neighbouring keys, forecast by likeness, and doubt only what could change the answer | Chosen |

A record that a deploy set off, by a rule whose text it left alone, proves a bug wherever it is. There is no
index from a cause to its effects, so `Audit` samples: the keys around those that the replay made, the next
records in the app's own log, and the rule's other outputs if those show nothing. `Conduct` keeps what the
rule left out and what it kept. Where that does not settle a new tuple, the search runs with both guesses,
and the answer is incomplete only if they differ.

## Results

Undeclared mutations, each row on seeds that its build had not seen:

| Build | Incidents | Wrong | Incomplete |
|---|---|---|---|
| Before | 1,000 | 13 | 0 |
| Samples only where the replay made a tuple | 2,000 | 15 | 20 |
| Also elsewhere and in the app's log; a rule that adds tuples is not forecast | 2,000 | 3 | 17 |

The first fix left 1 wrong of the 1,000 seeds that it was made on, and then 15 of 2,000 fresh ones. Only
fresh seeds told me anything. Of the last three, one was a loss of 10 ms taken for a transient, one is now
incomplete, and one changed no record. A last 1,200 gave one wrong, which is now incomplete too.

## Cost

Reads for one question on 512 switches, with three apps deployed 1.5 s before the fault or 0.5 s after it:

| Fault | Deploys before, old and new build | Deploys after, old | Deploys after, new |
|---|---|---|---|
| A deny | 640 selects, 598 rows | 640; 600 | 640; 600 |
| A deleted announcement | 607; 577 | 607; 574 | 622; 1,163 |
| A dead ToR | 688; 623 | 689; 626 | 1,845; 14,569 |

## What stays wrong

A bug that changed no record: 5 of 6,200 undeclared mutations, such as seeds 11026371 and 13040151. Two are
now doubted, because their rule for next hops had no tuple anywhere under the new version. Doubting rules
for routes in that way caught a third (14041461), but left 3 of 1,200 plain incidents incomplete, mostly a
dead switch that held the only written route.

The simulator's harmless deploys re-issue some entries and its buggy ones do not, so a
silent deploy could be doubted. I did not, because a controller that sends only differences is always
silent, and so is the simulator on switches that no question starts from.

One such case is doubted all the same: a second app's bug on the key that a first one holds (seed 9001000).
At first any rule that had not fired since its deploy was enough, which made 3 of 4,000 mixed incidents
needlessly incomplete. Now the whole app must have declared nothing and written nothing to that relation.
It is not doubted within one app, or for a deploy from before the loss (seeds 16008280 and 16003870, 2 of
500 incidents with several faults): a harmless later version of a buggy app looks just the same.

A dormant bug was at first blamed on the version under which it showed, which was wrong whenever a harmless version came
between (`RandomCausesTest` seeds 200870 and 302730). The records fit either, so it is now doubted if an earlier version declared no
change, unless that version had the same inputs and got them right. The price is an incomplete answer where the harmless version came first.

Could such answers at least stop saying confirmed? The test would be a replay that counts on a rule whose app was
since deployed and declared no change. It catches three of the four known seeds (not 16003870, deployed before the
loss), and also 50 of 500 mixed incidents, none of which was answered wrongly. A flag that is false for one
answer in ten, to warn of one in 2,000, says nothing, so `confirmed` stays and the limit is stated.

That the five known seeds cannot be decided was only an argument, so I built their twins: the same scenario with the
harm taken out of the deploy. Each pair has equal state records and different causes (`UnseenBugsTest`). What was left to choose:

| Option | Outcome |
|---|---|
| Doubt a rule that has never made a tuple for this destination under the new version | Not built. Every harmless deploy of routing or ECMP after a cut looks so. It also leaves 16008280, whose twin is the scenario format's own "later version that keeps the bug" |
| Doubt a deploy that re-issued nothing | Not built. It would score, since the simulator's harmless deploys re-issue, but says nothing about real controllers |
| Count the twin's answer as right | No: the engineer's undo would still fail |
| Name the version that is taken on trust, beside the causes | Chosen. It costs no read, is there in all five, and was in 23 of 280 mixed incidents |

Two of these choices were later reversed. Doubting a silent second app (seed 9001000) also doubted every unrelated deploy of an app that
had nothing to write, so that seed is now a sixth twin. And an answer that names a version taken on trust no longer says `confirmed`: the flag is
false for some right answers, but is never true for one of these wrong ones.

Three nearby cases could be decided or doubted:

| Seed | What the record held | Change |
|---|---|---|
| 13023501 | The rule dropped its only entry on a living switch, and wrote to a dead one | The audit also samples entries that the replayed packets look up. A broken rule that kept none is doubted on a revived switch |
| 7230, pair 0 to 4 | Two bugs on one key, the first rolled back | Undoing the second no longer uncovers the first |
| A bug with a time window | Its tuple came and went, and the route that came back met a full table | Once a full table is involved, replaced ancestors are judged at their own time |

## Full tables

These were a larger source of wrong answers: 7 of 500 incidents of that kind, and then no wrong cause in 600.

- A failure that was on when the table filled was no candidate, since only its repair moved the route.
- The route was replayed only at moments when it moved in the record. With two overlapping failures it moves
  at others, and an undone failure shows which inputs matter only while it lasts.
- One change is several records. Judged between two of them, a route met half-updated next hops: 4 of
  2,000 in `RandomCausesTest`, whose records are a microsecond apart. The generator, whose are simultaneous,
  never showed it. Records within 0.5 ms now count as one change.
- A table was looked at only on switches whose routes differ in the replay. In seed 20002567 the route ends up as
  recorded, but would have moved during a link failure and been refused. Looking on every switch would add a read
  for each to every question, so it is done where the undo reaches a route's inputs. A moved announcement now pays
  what a deleted one did.
- A route's fate was replayed only if the same replay gave the recorded one. A dead switch records none, so its full table
  took every route once it was revived (seed 60001393, 1 of 2,000).

Seed 13004593 looked like one more, and was not: replay had it right. Of two steering lines lifted during the loss,
only the later was named, by a rule meant for those lifted before it.
