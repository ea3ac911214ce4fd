# Alike switches as one

## The problem

Every question traces 176 spines, over its window and in each replay. On five recorders at full load (0b5437b9) that was 23% of a steady question's 32 ms:

| Part of tracing | Percent of a question |
|---|--:|
| Running the rules from an exit, for a switch and group that the index had not met | 4.1 |
| Each switch's copy and its home's word, again for each span and each later check | 3.4 |
| Each switch's routes | 1.1 |
| Each switch's difference in a replay | 5.0 |
| Other decisions, and walks of the graph | 9 |

Counts from `experiments/questions` showed why. A healthy pair made 372 decisions, and a fault 380 to 1,300. The index kept an exit for each switch and group, but an agg has a group for each pod, so there are 70,000, and most questions found none of theirs.
A third of the simple faults withdraw a rack. Those change all 176 spines, and take 15 to 116 traces.

## What was built

- **A class of exits** (`FanoutClasses`) holds the rules' result once for all switches with the same members, links and ports. A switch's own tables are compared with it at each use, so no record can outdate it, and the feed does nothing for it.
  An exit that changes within the span goes the way of a node without an index. `RecordedFanout` and its chains of changes are deleted.
- **A wide group has a model** (`EcmpGroup`): its first next hop. The tables say which others hold the same under the model's looks all through the span (`SwitchClass`). Each *row* of those in the group's order is one `Stop`.
  Rows keep the order of the walk, and a row adds its share once for each member, so every sum has the digits that it had. `Stop.followers` is deleted.
- **A switch that the tracer meets by name leaves its row:** one that changes, dies, is cited, is refused by a port, or is reached another way. A loop ends all rows. So only the common case has new logic.
- **The index keeps which spines are wired alike** (`WiringClasses`), with a version for each. A record of a member, link or port clears that switch's version. Routes and filters are still looked up on each spine.
- **A group waits one batch for members whose marks have to be read.** Otherwise a home that is a little late would have each of its spines run the rules on guesses.
- **A question checks a switch's copy once** (`IndexReads`), for all the spans within the first.

## Options

| Option | Outcome |
|---|---|
| Compare every spine's tables with the model's in each question, and keep nothing | Built first. No gain: 28.4 ms a question before, and 28.8 after. A look into a cold table is six cache misses, about 1 µs here |
| Keep the wiring's class until the switch records any member | No gain after 170 s: a ToR that loses a link gives every spine a new group, within every later window |
| The same, but date the class by the tables that its looks read | Chosen |
| Have the feed keep classes of routes too | Not built. Spines' routes are 0.15 ms of a question, and it would cost the feed a look-up for each reroute |
| One coverage for a class | Not built. About 30 steps of an answer ask for a switch's coverage by name |

## Result

1,134 questions of a quarter of oncall, after 937 others to warm up. Old and new ran side by side on a loaded machine, once. All 2,071 answers are the same, byte for byte.

| | Old | New |
|---|--:|--:|
| A healthy pair: ms; MB | 8.3; 2.6 | 6.0; 1.6 |
| A simple fault: ms | 29.3 | 27.1 |
| All questions: ms | 23.8 | 21.6 |
| Tracing windows, without the harness's own work: ms a question | 2.5 | 2.0 |

Part of the healthy pair's gain is the harness's: it no longer makes up a summary of each spine. The three large storms did not gain measurably.

## Replays

A replay's class is the record's, without the switches whose tables it alters. Where no rule can alter them, no member is looked at. Otherwise each member is still checked against a model (`Likeness`). Two changes made that cheaper:

- **One difference for a switch's routes.** The rules look at the pinned table, at the main one, and then at all routes, and each look was replayed. The last now serves all three.
- **A field that no rule reads** no longer tells switches apart. `switch(S, _, _, _)` had made a model for each role and band.

Together they took tracing in replays from 9.6% of a question to 8.0%, on 1,267 questions of which 350 are the storms'. They were not measured apart. All answers were the same.
With the wait for members, the pinned questions make 0.3 to 0.9% more rounds, having nothing in memory. The harness made no more.
Half of what is left is the first look-up of each spine's rows: its `switch` tuple, its `override`, and its recorded route.

**Reading each relation once for a class was not built.** A replay notes each look-up, and a pending change counts only if one of those finds it. A wide look-up would count other switches' changes, and so alter answers.
It would have saved under 3% of a question. `Statements.through` still reads `applied` on each spine, 2% of a question: the index does not hold statements, and 6,000 a second would make the feed dearer.

## The feed's calls

`experiments/storing/FeedTheIndex.java` gives one of 6,000 switches four tags, and in one call of four a route of its own. These are ns a call, in four rounds of one process each, on a loaded machine. They include building the records.

| Names of own routes on a switch | Before | After |
|---|---|---|
| 4 | 3,969, 2,705, 4,017, 4,247 | 3,102, 3,054, 2,447, 2,820 |
| 100 | 4,511, 3,147, 4,353, 5,647 | 2,904, 2,632, 2,859, 3,066 |

A call no longer goes through the map's `compute`, nor adds up the tables that it did not touch. A shared route that a switch has in a page skips the filter of own names, which a hundred names fill. An own route is searched for once, not twice.

## What is left

The aims were 1 ms for a window, 1 ms for replays and 3 ms for a healthy pair. **All are missed:** each takes about twice that, or more. A question's work still grows with the spines:

- Each spine costs a look at its copy, its home's word and its route: about 0.5 ms a question.
- A spine that changes within the span is decided alone, and each step of a rollout walks the graph. A withdrawal changes them all.
- If a group's first switch changes within the span, its group has no rows.

The rest of a window is the dozen other switches. No part of that is over a fifth.

[Less work in a storm](less-work-in-a-storm.md) tells what was done about these next.

## Live, and checks

In the warm-up of the full load on one machine, tracing windows took 16.5% of questions' CPU at 16a35627, and 12.8% at 0664e5b6, which has the classes but not the changes to replays and to the feed's calls.
That is one run of each, with cold code, and other changes lie between them.

`SwitchClassesTest` compares 180 fabrics with odd spines, with and without the index, trace by trace. It fails if any of six checks is taken out: refused members, loops, overlapping groups, a wiring's version, and the two dates of kept wiring.
With groups of two taken as wide, `IndexedAnswersTest` passed on 40 fresh incidents. Reading found one wrong answer: [W4200](../bugs/W4200-a-late-model-lent-its-old-ways.md).
`oncall-hard` was not measured. Its exits that change within a window are no longer kept.

## Wrong guesses

- **That deciding each spine was the cost.** It was touching each spine's memory. Skipping the decisions gained nothing until the index kept the comparison.
- **That replaying three looks cost three times one.** The second and third found their reads made.
