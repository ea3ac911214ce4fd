# Telling a transient from a fault

## Problem

Every link failure, drain or move loses packets until the controllers catch up. Blaming that is a
confident wrong answer, and so is hiding a real fault because it was short. Diagnosis may not know the
apps or their convergence time.

## Options

| Option | Outcome |
|---|---|
| A minimum duration | Rejected on paper. A pinned route's link that flaps for 0.1 s is a fault, and 0.9 s of rerouting is not |
| The design's wording: a link or switch caused it alone, and rerouting ended it | Rejected on paper. It misses updates that reach switches out of order, and the initial load |
| Follow the triggers of the records that *ended* the leak to a base change. No later than the leak's start means nobody repaired anything | Kept. It needs no knowledge of what began the loss |

Leaks are judged one place at a time, not a whole spell at a time, so two overlapping failures stay
two transients, and a transient on top of a fault is left out of the replay.

## What failed

The test was churn on 45 switches in virtual time: up to 14 random link failures, switch
failures, drains and shutdowns in 30 s, convergence of 50 to 900 ms, and 60 questions with random
windows. The truth is always `no_fault`.

- Triggers alone: 57 of 1,200 answers were wrong. In the case that I read, a drain steered traffic off
  a dead link before routing had reacted to it. The drain was later than the leak, so it looked like a
  repair.
- So the design's wording came back as a first test: a dead member that is steered around within 2 s,
  while still dead, is a transient whatever set that off. It also needs no controller records. Then none
  of 2,400 was wrong, nor any of 4,800 on two further sets of seeds.
- On the last set, 17 of 2,400 were incomplete, naming a switch as lagging. In the case that I read, the
  switch had been powered off in virtual time, where no marks are sent between questions. Two such
  scenarios in real time gave 120 right answers of 120.

## A fault that a second change ended

Any leak that a failure began and a second failure ended within 2 s was called overtaken. That hid real
faults of 0.15 to 0.72 s in 3 of 2,000 unseen incidents, and a drain hid one in the next 3,000.

| Option | Outcome |
|---|---|
| Replay the declared rules just before the second change | Rejected on paper. The wait for convergence is itself a tuple, so the rules give the leak whether or not routing is about to end it. An undeclared bug is invisible to them |
| The second failure's own reaction time as the convergence time | Kept only as a guard. A drain, or a port that goes down upstream, acts at once and measures nothing |
| Scan the controllers for everything that the failure set off | History has no read by time alone, and no index from a cause to its effects |
| The same, looking only in the relations that the declared rules derive from the failure | Kept. If all of it was over before the second change, nothing more was coming |

A controller that declares no rules and records nothing at a failure may have ignored it or been about to act.
That answer is incomplete. To provoke the case I made all decoys failures, drains, shutdowns and pinned routes
within 3 s of the fault. Of 1,050 such incidents with a fault in the tables or none, none was wrong.

Three more came from asking about every pair, and from giving each bug an end:

- The rule engine cites a rule last even when its deploy set the firing off. So a deploy that brought a route back seemed
  to have been set off by the inventory, and the fault that it ended was a transient. A rule that is newer than the first
  cause is now the trigger.
- A member for a switch that is no neighbour has no `port_down`, and so did not count as installed dead (1 of 400).
- A look-back sweep that found a switch unreachable took it for one with no loss. The outside check got two complete, wrong
  answers from a stalling node that way. Guarding each sweep would miss the next one, so any unreachable read now makes the
  answer incomplete. The price is that a device which could not have mattered is named too.

## The end of the window

A leak that is open at the end cannot be judged, and a complete answer must repeat. Always reading 2 s
past the end would delay every answer by 2 s. Instead only a young leak causes a look ahead, to a fixed
horizon, and if that is not recorded yet the window ends before the leak. The cost is that a fault
shows after 0.25 to 2 s. Those times are judgement, not measurement.

I first assumed that a spell's last moment was the one to diagnose. It is not: a repair reaches the
switches one by one, so the last moment shows one switch of three. The same trigger chain gives the time
of the repair, and the diagnosis is made just before it.

That moment was 20 ms before the repair, so that changes made together count as one. A second fault made in those 20 ms was
missed (1 in about 12,000), so the step back now stops at a failure or a line of another revision. It still passed over an
earlier undoing (1 in 9,000, seed 10008444). A shorter step would hide that in virtual time, where a change takes no time,
and would split changes that are made together in real time. Revisions tell the two apart, so a fault is diagnosed again
if two of its causes are lines that different revisions undid. For that the simulator gives one revision to the edits of one
second. My first version also did so for a line that was written and removed at once, and the removal went unnamed (seed 63000175).

## Just after a failure

`impact` asked nothing in the 100 ms after a failure, lest a replay blame it for its transient, and so missed a deploy that
mattered for 91 ms (seed 41000038). It now asks, and only disregards that failure. It also asks as a spell begins, since in seed
61000211 a second fault hid the first after 1 ms.

A replay excused any member that had been dead for under 250 ms. On a revived switch that hid a bug which kept it, and the switch's
death was named (seed 61000397). No update can be on its way to such a member, so it is excused only until the controllers have acted.

The next unseen seeds found three more. Disregarding only the failure was too little: a shutdown that came 2 ms before routing would
have acted was listed (51000073), so later changes are disregarded too. A recorded member was still excused for 250 ms although a bug
kept it (51000107), so the record is now read on for 2 s, or the window ends before the failure. And a tuple that was restated 0.8 s
after a failure, when its other reason went, made the controllers seem still at work, and a fault a transient (50001017).
