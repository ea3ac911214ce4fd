# K5: after all nodes froze together, no device was called lagging

**Found by** a model checking the promises, in two runs. After a freeze of 11 to 28 s, `status` and `tuples` went by the old time. After one of 95 s, two questions got 400 for a window "still to come".

**Cause.** A node checks its time against a peer's cluster time, and the peer's was as old. Cluster time follows the wall clocks only once they have been ahead for 5 s, and questions were answered meanwhile.

**The fix.** `ClusterClock.isInDoubt` holds while most wall clocks are ahead, and from the moment that a node's own leaps until most nodes have denied it. `Routes` holds a question until then, and takes its time of arrival afterwards.

**Not taken.** Stepping at once: cluster time never goes back, so one wrong moment of the wall clocks would be kept. Refusing with 503: every node would, and the answer is at most 5 s away.

**What remained.** While the wall clocks are as old as the monotonic ones, no node has any sign of the freeze. Its only other input is a writer whose times are ahead, and that is just what a writer with a fast clock sends.
Believing it would let any one writer hold up every question. So no fix is possible within the cluster.

**Tests.** `ClockFaultTest.afterAllWereFrozenNoneIsSureOfItsTimeUntilThatIsRight`, and `RoutesTest`. Both need the new method, so neither was run on the old code.

**Cost.** Questions wait up to 5 s when all wall clocks step forwards, and a ping or two at a node whose own does.

## Nodes that share a machine

Without zones, two nodes on one frozen machine confirmed each other's old time, though others knew better. A pong now carries the kernel's boot id, and `ClockCheck` believes only other machines while any is up.
`ClockFaultTest.norDoNodesWithoutZonesThatShareAMachine` failed before. It was not run on real machines. It costs 9 bytes a ping, and the round trip beside a question about now leaves the machine.
Virtual machines on one host have different boot ids, and still need a zone.

## The asker's clock

[A review](../runs/review-of-open-bugs.md) pointed out that the asker is an input too. The Java client now sends its clock. A node cannot tell a freeze from a fast asker, so it must do what is right for both.

| When the asker is over 3 s ahead | After a freeze | If its clock is only fast |
|---|---|---|
| Refuse, or call the answer incomplete, as the review had it | Right | No complete answer about the present, ever |
| Step to the asker's time | Right | One asker moves everyone's time for good |
| Refuse only while a writer is ahead too | Misses the first question, which may come before any writer. Then refuses even `status`, for as long as the freeze lasted | Right |
| **Hold the question for 4 s, once for each rise of the lead** | The old marks are lagging by then, so the answer is fresh or incomplete | One wait |

Only the last was built: `AskerClocks`. The first design raised the remembered lead with each request. On paper, requests that queued during a freeze then raised it in small steps, and none waited.

Three real nodes were stopped for 15 s with both their clocks, while an agent recorded a change. Asked as they woke:

| `tuples` | Answer | Took |
|---|---|---|
| Without the header | Complete, and lacks the change | |
| With it | Incomplete: the device is lagging | 4.09 s |
| With it, 20 s later, the asker still 15 s ahead | Complete, with the change | 0.03 s |

**Tests.** `RoutesTest.anAskerWhoseClockIsAhead*` and `AskerClocksTest`. **Cost.** An asker whose clock is over 3 s fast waits up to 4 s, once for each run of a node. Older nodes ignore the header.

**What remains.** The times in answers are still the old ones, as in any cluster whose wall clocks are wrong. An asker that sends no clock, or was frozen too, gets a stale answer for up to 4 s.
The page sends none, since a browser would then be refused by the older nodes of a cluster that is being upgraded. By reading, a device whose backlog takes many batches is not called lagging, since its marks follow the old time.
`ClockFaultTest.norWhileTheirWallClocksHaveYetToBeSetRight` is still expected to fail.

## The page's clock, and slow askers

The page now sends its clock too. A node of ca6e27d refuses the new headers from another node's page, so during that upgrade a page fails over only to upgraded nodes.

A model's stress run noted that an asker whose clock is 4 s slow hides a freeze of 6 s: its lead is then 2 s. `AskerClocks` now puts a clock forward by its usual lag first.

| The usual lag is | Result |
|---|---|
| The last reading | A request that queued at a paused node looks slow, so the next one would wait |
| The least reading | A clock that is set back hides freezes for good |
| **The first reading, and then any that two requests, 4 s or more apart, agree on** | Queued requests arrive together, with different readings. An asker whose very first request was delayed by over 3 s waits once |

**Tests.** `AskerClocksTest.aSlowClockHidesNoFreeze` and the two after it, and the page's `the next node learns how long a question has waited, and by whose clock`.

## No fix is possible for the rest

Take two histories. In one, all nodes stand still for 20 s with their monotonic and wall clocks, and then a question comes from an asker that sends no clock, stood still too, or is new and 20 s slow. In the other, nothing stood still, and the same question comes at once.
Every clock reading and every message is the same in both. In the second, P28 requires an answer that calls no healthy device lagging. So the nodes give that answer in the first too, until a wall clock is set right.

The manual therefore assumes that some clock keeps running. `ClockFaultTest.norWhileTheirWallClocksHaveYetToBeSetRight` stays, and is expected to fail.
