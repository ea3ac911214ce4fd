# W110: an agent that is suspended with its recorder shows a misdated change before its gap

**Found by** a model reading the docs, which only advised separate machines.

**How it shows.** The machine wakes with the old time, and a device changes at once. The recorder beside it takes the frame for punctual, so the mark passes the change. The gap is saved with a later batch, once another recorder has replied. Until then a question takes the early time for complete.

**Cause.** Only the node that takes a frame judges its [proviso](../decisions/one-nodes-view.md#the-batch-before-the-gap), by its own clock.

**Tried.** No node trusted its own clock, and each took every frame for late. The test still failed: the reply of the recorder beside the agent has the old time too, and so vouches for the misdated stamp. And a change was no longer complete once acknowledged. That was undone.

A fix must keep both that node's judgement and its reply from counting. Two were built, and both pass the test. In both, the agent takes a stamp for vouched only on the word of two recorders, if two answer.

## First: wait for a peer's clock

Commit 4999e41e. Before a node started the round of a frame with a proviso, it pinged a peer for the time. Frames that waited shared a ping. It needed no new field, and with either half alone the test still failed.

`sim run` with 20 s of 500 changes a second, three recorders and the simulator all on two saturated cores, alternately without and with the wait:

| Acknowledgement, ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| p50 without, with | 12.5, 19.2 | 12.6, 14.9 | 16.1, 18.4 |
| p99 without, with | 58, 79 | 50, 59 | 67, 80 |

It was reverted, because the ping went through slow nodes: changes waited 2.2 to 4.8 s in `OverloadTest.aSlowNodeThatADeathMakesNecessaryHasNoLongQueueToWorkOff`, which allows 2 s.

## Second: the voters judge it

This one was kept. It adds no round trip.

- A proposal carries the proviso. A replica that finds it late by its own clock lowers the marks, and says so with its votes.
- The first node writes its own copy only after a peer's votes, since others would copy a mark from there. With a peer down or slow, that puts two syncs in a row.
- A vote for the higher mark counts for the lower too. If any counted vote was late, the reply says so, and only the lowered marks are confirmed.
- That confirmation has its hashes in a new field, so an old node confirms nothing by it. An old node judges nothing either, as today.

My first version sent the node's own copy without the proviso. After a punctual vote and then a late one, it confirmed a mark that one disk had synced. The simulation's checkers caught that at once.

Of the 451 tests of `streams`, the seeded simulations among them, one failed: that same story, at 3.1 s. So it was left out until [C71](C71-repairs-of-packets-hold-up-changes.md) was mended.

## That test passes by its seed

The same story with the seeds 41 to 56. Each figure is the changes' p99, in simulated time, and the test's seed is 41.

| | Seed 41 | Median | Range | Seeds over 2 s |
|---|--:|--:|---|--:|
| With neither fix | 1.48 s | 2.51 s | 0.8 to 5.2 s | 11 of 16 |
| The voters judge it | 3.10 s | 1.99 s | 1.2 to 5.2 s | 8 of 16 |
| And a node lowers the marks at once if its rounds' delay would make the frame late | 2.90 s | 1.99 s | 0.9 to 5.5 s | 8 of 16 |
| The voters judge it, and awaited fetches of packets stay small | 3.10 s | 1.99 s | The same in every seed | 8 of 16 |

So these runs show no cost of the second fix, and the first may have been blamed wrongly too: it was not run on other seeds. The limit is not kept today, which is C71. Changing the fix until seed 41 passed would have proved nothing.

In three traced runs, each lull let 400 to 900 KiB of packet proposals reach the slow node at once, and changes stood still behind them and the copies that followed. We believed that the packets' window opens too soon, which was a small part of it.

| Not built | Trouble |
|---|---|
| Wait for any message from a peer | Unsound: it may have lain in a socket since before the suspension |
| Avoid, or check only, the recorder on the agent's own machine | Containers and virtual machines hide which that is, and it may be the only one that answers |

**Test.** `SuspendedAgentTest.likewiseWhenARecorderOnTheSameMachineIsSuspendedToo`.

With the fix, 2,100 seeds of five of the simulations passed, 600 of them with wild clocks, and `RollingUpgradeTest` passed from 8018822. Its cost on real nodes was not measured alone.
