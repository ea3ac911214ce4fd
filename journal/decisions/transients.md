# Telling a transient from a fault

## Problem

Every link failure loses packets until the controllers catch up. Blaming that is a confident wrong answer, and so is
hiding a real fault because it was short. Diagnosis may not know the apps or their convergence time.

Version 0.1.0 answered with settling times: 0.25 s for a deny, 1 s for a missing route, 2 s for a dead member, 50 ms for the
fastest rerouting, 20 ms for one repair, and more. Each had been added for a seed, in a simulator whose changes took no time.
Once switches could be up to 1.5 s late, 7 of 200 complete answers changed, and a healthy fabric was blamed on a link.

## Options

| Option | Outcome |
|---|---|
| A minimum duration | Rejected. A pinned route's link that flaps for 0.1 s is a fault, and 0.9 s of rerouting is not |
| Any leak that the controllers ended by themselves, with settling times for the rest (0.1.0) | Replaced. Triggers alone gave 57 wrong of 1,200 under churn, since a drain that overtakes the rerouting looks like a repair. The patch for that was 350 lines that scanned the controllers for their reactions |
| The statements of what was sent and applied | Not enough. They do not cover a timer, and the wait for convergence is one |
| The definition itself: a failure caused it alone, and rerouting ended it while that part was down, within 5 s | Kept |

Each part of the definition is read from records. The triggers of the records that began a leak say whether a failure did, and those
that ended it whether its rerouting did. Only if some other change ended it is "alone" in question. The search for causes
already answers that, so it is asked about the leak's last moment. Before routing has reacted it names only the failure, and afterwards
also the bug or pinned route. That replaced the scan of the controllers.

There are two prices. An update that reaches the switches in a harmful order is now a spell, however short. And a pinned route over a
failed link is named after 5 s, where it was after 1 s. A deny or a withdrawal, though, now shows at once instead of after 0.25 to 1 s.

## What failed

- **Judging each place alone.** When a destination's switch dies, routing withdraws its route, and the loss moves from a dead next hop
  to a missing route. The first leak was ended by rerouting in 150 ms, and passed for a transient. Leaks are now chained into an episode
  if the lost share does not fall as one ends and the next grows.
- **Chaining on shares alone.** A bug that took over a transient's packets made it look long, and a transient that followed a bug
  inherited its lack of a failure: 3 wrong of 240. Both ends of a link in the chain must now follow from a failure.
- **Taking any ending that nobody made for rerouting.** A bug that a schedule ended was then a transient. Only an update that cites nothing is.
- **Never excusing the faulty site in a replay.** Undoing a pinned route sends the packets to the same dead neighbour as an ECMP member.
  The site is the same and the entries are not, so the entries are what is compared.
- **Diagnosing a young dead member only at the window's end.** Just after the failure, a bug that keeps the member has done nothing
  yet, and only the link was named (seeds 2147 and 2177). If the causes are only failures, the search now looks again once routing has had its
  time. My first version accepted any older cause from there, and blamed a deny that was still on its way. They must be joint.
- **Excusing every young dead member that a replay installs.** No record says what would have become of it. On a revived switch that hid a
  bug (seed 61000397). The answer is now incomplete if nothing else decides that replay.

Two lessons of 0.1.0 still hold. A rule that is newer than a record's first cause is its trigger, or a deploy that brings a route back seems to have been
set off by the inventory. And any unreachable read makes the answer incomplete: a look back that took an unreachable switch for one with no loss
once gave two complete, wrong answers.

## The edges of the window

Whether a leak at either edge is a transient shows only beyond that edge. 0.1.0 traced again when it met one, in three nested ways, and
moved the window's start. Now the paths are traced once, with 5 s to spare on both sides, and every attempt is a view of that trace.

0.1.0 diagnosed a repaired spell 20 ms before its repair was made, since the last moment shows one switch of three. With a rollout of
20 s that moment can be before the fault has arrived. The search is now given the last moment, and only `at` and `share` are taken from
before the repair first lessened the loss.
