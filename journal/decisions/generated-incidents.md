# Random incidents, and what they found

## Problem

A confident wrong answer is the worst thing that `why` can give, and hand-written tests hold only the
incidents that their author thought of. We needed thousands, with a truth that does not come from
diagnosis.

## Where the truth comes from

| Option | Outcome |
|---|---|
| The planted fault is the cause | Rejected on paper. A decoy can take the last path or hide the fault, and then the label is wrong |
| Replay with diagnosis's own engine | Rejected: it would share its mistakes |
| Run the controllers again from the start without each change, then each pair and triple, and walk plain maps | Kept. An incident costs 1 to 1.5 s of CPU, all told |

The first oracle converged instantly, to be rid of transients. That was wrong for full tables, where
the order of a drain and a reroute decides what is refused (1 of 2,400). It now uses the real
convergence time unless the next change comes too soon.

An incident is scenario text, so a miss is a file that `sim run` plays.

## What it found

The first 900 incidents gave 13 wrong answers and 19 incomplete ones.

| Finding | Seen | Fix |
|---|---|---|
| A switch that died in virtual or backdated time had no mark near its death | 19 of 900 | The simulator flushes before each step |
| A filter or loop that a later link failure steered around within a second was a "transient", so `no_fault` | 8 of 900 | Only a leak that a failure began can be overtaken by another |
| An undo restored a route that a full table would have refused | 2 of 900 | `Slots` replays the route's history since the table filled |
| A line deleted and then rewritten wrongly was `unexplained` | 2 of 1,500 | Undoing a line uncovers the removal before it |
| A dead member that routing never removed was a transient if anything else moved the traffic | 2 of 1,500 | Look whether it is still there after 2 s |
| An undeclared bug's rule was replayed by its declared text, so innocent failures became joint causes; or a later fault hid the bug | 19 of 250 undeclared mutations | A rule seen to omit a key is not counted on for similar keys, and a deploy that triggers a firing against its own unchanged rule is evidence for good. Then 8 of 250, before two further fixes |

Withholding records found three more, all complete and wrong, or naming the wrong device:

- An undo whose replay crossed an unreadable switch "failed", so a true joint cause was dropped (10 of
  3,094 answers). Such a replay now rules nothing out.
- A dead switch was excused even when unreachable, and a bug went unjudged when the inventory was behind.
  Both gave `unexplained`.
- A search over missing tables ended in `too_large` at an innocent switch.

## Wrong guesses

- I expected the twelve hand-written scenarios to break diagnosis. They found one fault in it, a rollback
  named as a cause, one in the scorer, and one in my own truth: two incidents shared a full table.
- Four of the first misses were the generator's. It failed a link that was already down, or deleted a
  line twice, and the oracle wanted a change named that left no record. It also planted 0.2 s of silent
  loss, about eight packets. Such drafts are now dropped, and docs/accuracy.md lists them.
- Declared mutations were expected to be the hard kind. They gave 1 wrong of 250, through a full table.
  What is hard is a rule that the app does not declare: what it would do on other inputs is in no record.

## Unseen seeds

The last run in development had 1,800 right of 1,800, which was luck. The first 2,000 unseen seeds
(from 7000000) gave 4 wrong and 1 unconfirmed. I changed three things for those: two wrong revisions of one
line were named as one, a replay uncovered a transient and blamed it, and a full table left an answer
about another table unconfirmed. Those seeds were then used, so I drew 2,000 more (from 9000000), and got
7 wrong, of other sorts. I did not draw again: the rate was about 0.3%, and a
clean run would only have been a lucky one.

The next round fixed those seven or made them incomplete ([transients](transients.md), [silent loss](silent-loss.md),
[hidden rules](replay-hidden-rules.md)). Development sweeps of 3,000 seeds gave 1, 0, 5, 3, 2 and 2 wrong as the work went on.
Ordinary sweeps found little, and biased ones found more for the same CPU: decoys that are all failures, bugs that all end,
and asking about every pair instead of one.

The 2,000 from 20000000 then gave none wrong, at the first attempt. At the rate seen in development
that needed some luck, so I ran the next 4,000 as well. With the known wrong answers then fixed, a last run took new seeds.

| Seeds from | Incidents | Commit | Right | Unconfirmed | Incomplete | Wrong |
|---|---|---|---|---|---|---|
| 20000000 | 2,000 | `a9c67b0` | 1,994 | 1 | 5 | 0 |
| 20002000 | 4,000 | `a9c67b0` | 3,995 | 0 | 4 | 1 |
| 40000000 | 2,000 | `382f105` | 1,996 | 0 | 3 | 1 |
| 50000000 | 2,000 | `8558dce` | 1,997 | 0 | 2 | 1 |
| 52000000, published | 2,000 | `eeb3c27` | 1,998 | 0 | 2 | 0 |

The third run's wrong answer is again a bug that changed no record. The fourth's was a new [transient](transients.md),
after 4,500 development seeds in a row had given none; I fixed it and did not draw again. The fixes were each for one seed in thousands, so these
totals cannot show them; `HardSeedsTest` does. The lists from 21000000 gave 194 exact, 5 incomplete and 1 wrong, where a
virtual IP made a permit look too narrow. With that fixed, those from 41000000 gave 197, 2 and 1. Those from 51000000 gave 196, 2 and 2, and are published.

The excuse for loss within convergence was too wide: it covered a spell of any length if a failure came just before its
end. It was narrowed after those runs. None of the 2,000 answers had used it, and the lists, judged again, came out the same.

With records withheld, 3 of 1,950 answers named an app beside the withheld switch. I guessed that a silent switch
looked like a rule that had not run, and a fix for that changed nothing. The packets ended at the unreadable switch, so no
undo worked, and the fallback for a search without a cause named every app known to be broken.

Seed 16009969 was the oracle's gap. It let an answer name a removed steering line only if putting it back ended the loss alone,
though the reason, that nothing says whether it was a repair, holds within a set too. It now checks by a rerun that the
line can replace one undo of a smallest set.

Two misses were the oracle's. With instant convergence it saw spells of 10 and 62 ms that lay wholly inside the real convergence
of a failure, which the scenario format does not score. The judge now accepts either answer there, and prints when it has. The
oracle also ran out of memory on a mutant with exponentially many looping paths, and now drops such a draft.

One earlier attempt at the first 2,000 was stopped by my own time limit after 31 minutes of CPU, on a
machine with a load above 100. The same build and seeds then finished in 15. I did not find out why.

## Review of the changed tests, by a model that wrote none of them

**Either answer inside convergence (2287eae): accepted.** The old judge was wrong, since it demanded a cause for loss that the scenario format
calls a transient. An answer that passes over it must still be the truth of the window before it.

**Its widening (89f2773): too wide.** It excuses a spell that ended within `converge_ms` of any failure among its causes, however long before
that failure the spell began. Seconds of real loss could be passed over. The failure should also be no later than the spell's beginning. The
published figures for `why` do not rest on it, as no answer used the excuse. For the lists it may account for some of the open entries. Commit f761eca made that
change, with a test that the wider rule fails: accepted.

**A steering line in place of one undo (3ba4290): accepted, though it allows more.** The old truth was wrong for seed 16009969. Its route was removed
0.26 s before the loss, and the [definition](../../docs/causes.md) names such a line. A rerun must confirm the swap, and a whole smallest set must still be named.
But the oracle, old and new, accepts a removal of any age, where the definition allows one second. It cannot catch an answer that blames an old one.
It now allows one second too, except for a route on the switch that loses the packets, and no answer has been caught by that.

**Drafts with a million paths (ea8a58e): accepted.** They used to end the survey with no verdict, and they are dropped before diagnosis is asked, so its
answers cannot select them. Nobody counts them, and so nothing here shows that diagnosis says `too_large` for them.

**`LossListsTest` (1cdd8d2): stricter for each incident, on fewer.** The old test was weak and not wrong: it still passes on its 12 seeds. The new one
judges every pair both ways, demands complete lists and catches a planted omission, on 6 incidents. Under the new judge the old 12 give 11 right and
1 incomplete.

## The incidents

As of f3c83a8.

Consecutive seeds go through 30 kinds. Each incident has its own fabric: 2 to 5 pods of 2 to 5 racks, 2 or 3 planes that some pods lack, up to four
missing links, a core tier in a quarter and `per_pod` routes in a third. Around the fault stand 3 to 7
decoys, mostly on the pair's own switches and within 0.2 s: similar lines, deploys, bugs for other
racks, failovers, failures, drains and full tables. Background changes run throughout, and up to 0.03%
of all packets vanish. A third of the named bugs are not declared.

A mutation drops, inverts or adds one condition in a real rule, or swaps a variable or a constant. It is
drawn for any of the ten apps that affect forwarding, until one hurts the pair.

That is the plain incident. A second random stream adds these:

| Added | To | Details |
|---|---|---|
| A repair | Half | One of the lasting causes is taken back, or all are |
| Delays | Two thirds | The longest for apps, and for switches, is log-uniform from 20 ms to 60 s, or none. Each device draws its own |
| Staged rollouts | Half of the delayed | Half of their config changes take 20 ms to 60 s |
| Slower steps | Half of the delayed | Steps move apart, by up to three times the longest delay for each second. In the others they overtake each other |
| Restarts | A quarter | One to three switches, apps, the config or the inventory restate everything in a new incarnation. A switch loses that second's counts |
| A new or renumbered rack | A quarter of those with nothing planted in the first state | The source or the destination joins, or moves from another prefix and switch, before the incident and inside the window |

A run lasts until its last change has reached its last switch, which can take many minutes. Rates fall in proportion beyond 20 s.

The generator leaves out what no record could show: a part that fails while it is down, silent loss of
under 2 s, a dead next hop that lasts less than convergence, an undeclared bug in the first state, and
a decoy deploy of an app with an undeclared bug. It also drops a plain incident whose loss no three undos end, and
a mutation that gives one pair more than a million paths and headers to follow.

### The moments

Up to 14 of the 20 lie half a millisecond before or after a step of the fault or its repair (it is made, reaches an app, its first switch,
its last switch) or an edge of a leak. Two lie so around decoys, one is the end of the run, and the rest are up to some seconds from a step.
A quarter of the questions use the default window, and a quarter begin at a random time.

Each is asked twice. *Live*, the history holds only what was recorded by then, and the question has no end. *Afterwards* is 10 s after the run, with `until`.
