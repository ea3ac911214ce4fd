# Answering as of the feed

## The problem

A question cost most just when recording was late. At half of oncall's load, 42% of 3,468 questions passed the index over, and took 126 ms against 66. There were three causes.

- A home's word lasted 350 ms, and not at all once it was released. Marks then came from replicas, which are ahead of the index, so the index counted as behind.
- Only a node that had caught up on everything was a home, and late packets counted against that. On three recorders the feed was nearly idle for 100 s.
- A mark over 1.5 s old was checked on the replication thread, which is the thread that had made it old. Stated ends had the inventory checked too.

## What each change gains

`experiments/questions`, 1,134 questions of a quarter of oncall, with the peers' CPU, measured on the prototype. *Loaded* means marks 900 ms old, a home silent for 500, and replicas 400 ahead.

| | CPU, ms | p99 | Rounds | p99 | Checks |
|---|--:|--:|--:|--:|--:|
| Calm, before | 36–41 | 472–612 | 8.9 | 52 | 0.30 |
| The feed's word does for a live device | 32 | 442 | 8.9 | 52 | 0 |
| And a destination is read once | 28 | 356 | 4.3 | 24 | 0 |
| Loaded, before | 45 | 287 | 17.3 | 51 | 0.38 |
| The feed's word does | 36 | 512 | 8.8 | 52 | 0 |

Given equal marks, the answers were the same byte for byte. Reading a destination at once makes the cheapest faults dearer: 33 reads became 75.

## A gap that is stated late

A writer may state a gap over a span that it has marked (W624), and that must show within 5 s. The prototype kept a home that had fallen behind, and believed it while its frames came. Such a home hides the gap for as long as it lags.

| Option | Verdict |
|---|---|
| Bound the mark's age | Late agents then send every question to the replicas, which is the problem again |
| Only a node that lacks no state is a home | Under overload none may qualify, and the feed stops when it is needed most |
| **Chosen:** each frame says whether its writer lacks state. Those that lack none are preferred. A word is as of the later of the last such frame and the device's mark | Whatever a home lacks is later than the mark, so a recent mark bounds the delay by itself |

## A node without a word

Refusing outright would fail every question when all feeds are behind together, as after a stall of the whole machine. So the client offers to be handed on, at most twice and only while it has another node. A node that hands on stays a candidate.
Other callers are answered from the replicas. A new home now takes over within 500 ms however slow the rounds are: it used to wait twice their delay, which could outlast the old home's word.

## A stated end

Another node may have answered for the whole window from a frame that this one has yet to take. Awaiting each home's *next* frame would cost 25 ms on average. But a home's frames are at least a tick apart, so a node whose last frame is less than a tick older than the
question lacks none. It waits only while a frame is on its way, and gives a silent home up after 150 ms. Counts that are short of the end are compared across replicas. `InventoryChecks` is gone.

I first did so for any end of the last 3 s, which broke `deterministic` ([C3302](../bugs/C3302-repeat-was-shortened-to-the-feed.md)). It now applies only to an end that was "now" when the question was asked. A shortened older one is checked, as before.

The wait for frames could not cover a broken link, and has since [given way](../bugs/W3702-repeat-was-taken-for-now.md) to a least age for every end.

## Slices after a sweep

The prototype's slices stood aside for any device with a restart, gap or sweep, so for good after the first sweep. A slice now keeps the coverage that it was read with, and is read again once the device has another past, as the feed's tables are.

## The first limit was a cliff

A home that lacked any state was first believed only for marks under 1.5 s old, and gave way to a holder that lacked none. With the whole half load and a node dead, acknowledgements took 200 to 600 ms, and questions collapsed for a minute:
95% read the spines from the store, at 85 to 114 ms in place of 34, which kept the marks late. Summaries for changes of home took 17% of the feed.

The first suspect was `IndexReads.MOST_BEHIND`, of 1 s. But `FedAnswersTest` costs the same with marks 1.8 s late, and the stacks showed that the inventory had no live word at all. That this rule was the reason is inferred: the nodes' lag was not recorded.

The limit is now 2.8 s, just under where a device counts as lagging. A home gives way only after a second with over 64 streams to copy.
In one run with that, C3300 and C3301, a question made 1.96 rounds with all well and 2.5 with a node dead, where it had made 10.4. The three were not run apart, and that run also lowered the questions' priority.

## Not built: the control plane by id

The plan had a further step: hold the apps' main devices by id, and put the switches' `applied` and members in the first round. Live, at half load with all well, a question already made 1.96 rounds to peers, which took 16 of its 84 ms.
In the harness, ids of main devices are 0.55 of 3.4 rounds. Holding them would add about 90,000 records of the routing app alone to every node, whose collector is already a limit. So `RoutesOnce` stays too.
