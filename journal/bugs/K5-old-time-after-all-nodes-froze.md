# K5: after all nodes froze together, no device was called lagging

**Found by** a model checking the promises, in two runs. After a freeze of 11 to 28 s, `status` and `tuples` went by the old time. After one of 95 s, two questions got 400 for a window "still to come".

**Cause.** A node checks its time against a peer's cluster time, and the peer's was as old. Cluster time follows the wall clocks only once they have been ahead for 5 s, and questions were answered meanwhile.

**The fix.** `ClusterClock.isInDoubt` holds while most wall clocks are ahead, and from the moment that a node's own leaps until most nodes have denied it. `Routes` holds a question until then, and takes its time of arrival afterwards.

**Not taken.** Stepping at once: cluster time never goes back, so one wrong moment of the wall clocks would be kept. Refusing with 503: every node would, and the answer is at most 5 s away.

**What remains.** While the wall clocks are as old as the monotonic ones, no node has any sign of the freeze. Its only other input is a writer whose times are ahead, and that is just what a writer with a fast clock sends.
Believing it would let any one writer hold up every question. So no fix is possible within the cluster.

**Tests.** `ClockFaultTest.afterAllWereFrozenNoneIsSureOfItsTimeUntilThatIsRight`, and `RoutesTest`. Both need the new method, so neither was run on the old code.

**Cost.** Questions wait up to 5 s when all wall clocks step forwards, and a ping or two at a node whose own does.

## Nodes that share a machine

Without zones, two nodes on one frozen machine confirmed each other's old time, though others knew better. A pong now carries the kernel's boot id, and `ClockCheck` believes only other machines while any is up.
`ClockFaultTest.norDoNodesWithoutZonesThatShareAMachine` failed before. It was not run on real machines. It costs 9 bytes a ping, and the round trip beside a question about now leaves the machine.
Virtual machines on one host have different boot ids, and still need a zone. Comparing with the asker's clock, as [the review](../runs/review-of-open-bugs.md) suggests, is untried.
