# The truth at every moment

## Problem

1,998 of 2,000 [generated incidents](generated-incidents.md) were answered rightly, and yet a rollout of 20 s made `why` blame a harmless deploy.
The generator could not see it. Its changes took no time, and it asked once, seconds after everything had settled.

With delays and 20 moments, that same diagnosis got 366 of 2,400 answers wrong in verdict, causes or loss (60 incidents from seed 0, by the first version of this oracle). It typically
blamed version 1.0 of an app for an entry that was still on its way, or said `unexplained` while a repair was. Another 248 were wrong only
for not naming the repair, which it had no field for.

## What a rerun gives

| Option | Outcome |
|---|---|
| Rerun up to the moment, as before | Rejected on paper: 20 moments of 12 undos is 240 loads of the controllers for each incident, before any pairs. A load is a quarter of all the CPU as it is |
| Instant controllers, and the truth of the settled state | Rejected: it has no truth for the time in which a fault is half applied or half repaired, which is the time that matters |
| One rerun for each set of undos, to the end, keeping every state | Kept. Switches that did not change share their copy, and a pair is walked again only when a switch on its ways changed, which leaves walking at 3% of the CPU |

An incident with its 40 answers costs about 3 s of CPU, of which diagnosis had 43%. The oracle alone takes 0.9 s.

The oracle's runs have no padding, traffic or background changes. With delays, those might have held up the scripted changes, and then the truth would
be of another run. `OracleTest` replays the recorded tables and compares the pair's ways at every step: they agreed in 100 of 100 incidents.

## Which step did that?

A transient is loss that the failure's *own* rerouting ended, and a repair is the change that *ended* the loss. With steps overtaking each other,
neither can be read from times. Telling by reruns would need reruns inside reruns. So each write carries its origin, the step that set it off.

My first rule was to follow each firing's first cause. It put some of a deploy's firings down to the first state, because they cite an old tuple first. A
rollback was then not seen as the repair (seed 2180). The engine takes steps in order, so the newest step that a firing cites is its own; only the reaction to a failure
comes later than its trigger. With that, no change in 300 incidents is put down to the first state.

## Where the definition needed a reading

"Undo it, and look at that moment" is not enough once things queue.

- **An undo moves other changes.** In seed 83 a deploy's entry waited behind a link failure's rerouting, and was overtaken by its own rollback.
  Without the failure it arrives at once, so the rerun loses packets and the failure alone was "no cure". Nothing recorded could show that. I considered
  pinning every other change to its real arrival, but an entry that exists only in the rerun has none. Such loss is now left out, and the literal reading passes too.
- **The converse.** An undo that only delays the fault past the moment is no cause. It is recognised by the same leak, begun and ended by the same steps, at another time.
- **The converse, for repairs.** In seed 96 undoing two failures let another change's repair arrive sooner, which looked like a cure. Each edge of a rerun's leak is now
  placed by when that same entry really changed. I first asked only when the *switch* first or last changed for that step, but a step comes in phases (seed 186).
- **Ignored loss can hide real loss.** In seed 1129 a transient in the rerun caught the packets before they reached a deny, and the undo looked like a cure.
- **Nearly transients.** The old judge excused whatever lay within `converge_ms` of a failure. With minutes of rerouting that would excuse most of an incident, so
  the excuse is now for single leaks of at most 5 s, and a link that comes back before rerouting is a fault.

How often each reading changes the verdict or the causes, of 6,000 moments (300 incidents from seed 1000):

| Reading | Moments |
|---|---|
| A nearly transient leak is a fault | 181 |
| The same, in a rerun | 47 |
| Faint silent loss does not count yet | 25 |
| Loss that an undo only moved counts | 26 |

The first version of the last rule touched 38, and allowed nonsense such as "never announce the rack" as part of a cure. It took any leak in the rerun for a moved one if the undone change
was unfinished at any later time. It now asks that the change was on its way when the leak began.

Those counts are from before edges were placed entry by entry. Of the first 24 incidents with a wrong answer from the rebuilt diagnosis, eight were wholly the oracle's
mistake, so each new kind of miss was read against the steps and leaks before it was believed.

## Keeping the old seeds

Dozens of tests name rare incidents by seed. The plain incident is drawn as before, and its timing comes from a second random stream, as edits to the scenario text. But a draft is
accepted by the oracle's verdict, so a new oracle can change a seed. Of the seeds in the tests and 90 more, one changed: in 13003001 the loss began 62 ms after a failure, and I had
called it nearly a transient. Only a leak that begins with the failure itself can be overtaken, and with that all the drafts are the same.

## Racks and restarts

Simulated packets have fixed addresses, so a rack cannot really take a new prefix. It is instead *listed* at another rack's prefix and switch until it is
renumbered, which gives the inventory the same records. Both that and a new rack are over before the fault. A rack that joins a path which is already broken has no agreed verdict.

A restart loses no state here, since a real gap rightly makes answers incomplete, and `WithheldRecordsTest` covers it. It does lose the second's counts. That alone left 4.7% of the
answers without delay incomplete, mostly for a transit switch whose counts nobody needed.

## How answers are judged

As of f3c83a8.

The simulated controllers run again from the start without each change, and if need be without each
pair, triple, and up to five. An undo shortens the queues, so each write of a rerun is moved to the time at which it really came. A full table that then holds what it really held refuses the same route again. Plain table lookups follow every path, port and half of both racks, in every state
that a run goes through. No code is shared with diagnosis, apart from the rule language that the apps are written in.

The truth is that of the window which the answer states, by [the definitions](../../docs/answers.md).
An answer that lists [loss that was there already](../../docs/diagnosis.md#outages) as going on may be about the other headers alone.
A *leak* is loss of one sort at one place. It is a transient if a link or switch failure began it with no line's help, and that failure's own rerouting ended it within 5 s, while the part
was still down. A transient is no loss, in a rerun either.

| Part | A right answer |
|---|---|
| `proof` | Is closed |
| `window` | Ends at `until`, or within 3 s of a live question, and begins no later than asked or than the racks are recorded. An edge may move inward to a whole second if silent loss begins or ends in that second, or need not show outside it |
| `verdict` | Is the true one |
| `causes` | Names every change whose undoing ends the loss at that moment, and no other: not its repair, nor an earlier flap. Where no single undo is enough, a whole smallest set and nothing outside the smallest sets |
| `loss` | Has the true symptom and places, the lost headers' `began` and `ended` to 20 µs, and a `share` from the tables to 0.03. For a spell that is over, these describe it just before the change that ended it first took effect on the path. An observed share is the run's own count. What only counts can show gets 2 s plus 200 lost packets at each edge |
| `repair` | Names the undoing of a cause if that ended the loss, or has been made and will end it alone. `applied` says which |
| `trigger` | Is a step whose effect began the loss |
| `possible` | Is empty in a complete answer, and shares nothing with `causes` |
| `confirmed` | Is confirmed, unless an app hides a rule or `context.untried` has an entry. With such an entry it is never confirmed |

### What may go either way

The first three are graded plainly right. An answer that needs one of the others is counted as "right by another reading".

- A drain, shutdown, written route or full table that had kept packets off the faulty path, whose removal took effect in the second before the loss
  began, and that would end it if put back, alone or in place of one undo of a smallest set. Nothing recorded says whether
  that was a repair. A route on the switch that loses the packets may be of any age.
- A joint cause that holds by one of the readings below and not by another, or without which a transient would have caught the packets first.
- A bug that keeps routing from avoiding a failure, for as long as sound rerouting would still have been under way. No record says how long that is.
- A leak of at most 5 s that is nearly a transient: another change ended it before rerouting could, or rerouting ended it and other loss went on, or
  rerouting ended it and the failure had not begun it. Each failure's leaks may go their own way.
  A dead member that only a deploy or rollback removed is a fault.
- Loss that a rerun has, or lacks, when it keeps its own pace. A repair whose undoing only puts off the same fault.
- Silent loss of under 200 packets in the window, or under 40 once it has lasted 2 s, counting from its first whole second. The oracle counts the packets that it expects to be lost.

A write that only a rerun makes has no real time. An answer that is right only if all those came as early, or as late, as they could have is counted
apart like [a twin's](#what-no-record-shows), and is wrong if it is `confirmed`. The judge was adjusted after misses were seen: see
[its review](../decisions/other-timings.md#the-oracle-and-its-review) and [its later changes](../decisions/guesses.md#changes-to-the-judge).

### What no record shows

An undeclared bug can come while another fault already keeps away, or holds, every tuple that it would touch. The answer
then lacks its deploy, or names a change whose undoing the bug would defeat.

For each answer that is not the truth, the generator therefore plays *twins*, in which one undeclared bug does no harm. If a twin leaves the same
state records on every device up to the window's end, and the answer is right for it, no complete answer is right for both. That answer is counted apart, unless it is
`confirmed`, which makes it wrong. `why` names the deploy in [`context.untried`](../../docs/causes.md). `UnseenBugsTest` has six such plain incidents.

### Reading the generator's output

An incident takes about 7 s of CPU, and all cores are used. The exit code is 0 only if no answer is wrong, 98% of those
given afterwards are complete, and 99.5% of them where nothing is delayed.

Each answer that is not right gets a line with its seed, its moment, the first part that is wrong, the truth and the answer:

    wrong seed 35 discard moment 117.9365 live_delayed (just after the undoing of c1 is made): verdict: unexplained, not cause | ...

In a truth, `[[c1], [c3]]` means that undoing either change ends the loss, and `[[c1, c3]]` that both must be undone.

Seeds from 1000000000000 up also draw racks on two switches, parallel cables and filters by protocol.
