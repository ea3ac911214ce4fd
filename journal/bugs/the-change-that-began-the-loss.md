# The change that began the loss is left out (N93, N72, N87)

A drain was lifted, a cost changed or an address was flushed, and traffic met an old discard route. The answer named the old line alone, complete and confirmed. All of it was
true, and it sent the operator to the wrong change. The search asks what would end the loss, and can only undo what rules read. Nothing asked what had begun it.

**The rule: the record at which the packets turn from delivered to lost has an origin. The answer gives it as `trigger`, or is incomplete.**

## Finding the record

| Option | Outcome |
|---|---|
| The newest cause | That is the bug: in N93 it is the old discard route |
| The newest origin among the entries on the failing path | Misses removals, and takes any later harmless change. Kept only for a loss whose beginning is not known |
| The records that began the path's phase | Ties the trigger to the carving of spells, which was being replaced |
| **Trace over the tables just before `began` and at it, and take the keys that differ** | Chosen (`TableStep`). Inside the window the tables are at hand, so it costs two traces and a read for each changed key |

Several changes can arrive in one instant, as in loaded history. They are applied oldest first, until more is lost.

Counting the kinds of trigger in `sim generate` showed a clock record in 22 of the first 357 answers with a cause. Routing waits before it believes a failure, so the chain ends at that timer. A timer now stands for the newest line or event that the waiting rule read.

The first version read the tables of the window's stretch. Below a sweep's floor those put every change off until the floor, so an old line had no trigger once its switch had been swept.
`SweepEdgeTest` compares swept with unswept answers, and found that.

## A record with no origin

On FRR, an OSPF cost or `bgp graceful-shutdown` is a line that no rule reads, so nothing cites it. Only its place and time point to it.

| Option | Outcome |
|---|---|
| Any unmodelled line within 10 s | The repros save a harmless line on another spine 3 s before the fault. It would be the trigger of the flushed address |
| One on the switch whose entry changed, or that the packets newly reach or leave | Chosen. The nearest in time is named, and others are `possible` |
| Call it complete if there is just one | Rejected. The real change may be in no file, as the flush is, and then a bystander is named in a complete answer |

I had assumed that such a record would cite nothing. On real FRR the lifted drain gave a complete answer whose trigger was an `ip address` line of the first state. The rules had wanted that next hop from
the start, and when it came at last, the adapter cited what it had been waiting for. That is right for a slow deploy. So on a switch that is watched from outside, a line that is over 10 s older than its effect is the trigger only
if it is a cause and no unmodelled line is near. Changing the adapter's citation instead would have left stored history as it was, and made its bookkeeping a candidate cause.

A cause that was saved within 10 s of such a record is taken for the line that was typed first, as before.

## N72 and N87 cannot be decided

Each has the very records of an innocent history: N72 those of a removal that is deployed a minute after it was saved, and N87 those of a line that is saved a minute after it was typed. The
earlier choice was to call all four complete and "likely", which is wrong in two. By the rule they are incomplete: in N87 the record has no origin, and in N72 the adapter only presumes one. The line is still
named. No adapter changed.

**Cost.** On FRR and Open vSwitch, a removal that takes effect over 10 s after its save, or a line that is saved over 10 s after its effect, now exits 3. Three tests in `FabricTest` pinned
those as complete, and now pin the cause, the trigger and the exact `missing`. Reading the routers' running configuration would decide both.

## On generated incidents

`sim generate --seed 62000000 --count 30` gave 136 incomplete and 2 wrong answers of 1,200, with the rules for triggers and clocks and at 8018822 alike. No trigger added a doubt. The judge does not check triggers, so I read those that
were no cause in 16 incidents. One was an inventory record from the start of recording, of packets that had never arrived; that is now null. Most were a failure at which an outage began that another fault then carried on.

## Checked by a model that wrote none of it

| Found | Rule now |
|---|---|
| Where a transient dated the loss, the trigger was its last growth: a shutdown 3.5 s after the line that began it (seed 61000454) | The step is the first at which loss that lasts was added |
| A pin was removed in a gap, or before a sweep, and packets met an old discard route. The discard was given as the trigger, complete: a removal leaves no entry on the path to be newer than it | The cause must have taken effect since the last delivery, and the records with which the loss first shows count as on the path |
| With `began` null, a complete answer could have no trigger | It has one, or is incomplete, unless the packets never arrived |
| `impact` of a drain that was lifted in a gap was a complete "0 pairs" | It is incomplete if the loss first shows with that change's record |

On real FRR, a spine whose sessions came up onto an old discard route gave the right trigger and `impact`. After a cost change, `impact` is empty and incomplete.

The three tests in `FabricTest` that became incomplete have, record for record, the histories of N72's and N87's tests, so no rule can part them.

Left as it is: `impact` does not list a change that only sends more packets to a place that was losing some already.

Tests: `TriggerTest`, and `FabricTest` for N72 and N87.
