# Blame depended on how long a change took to reach the switches

**Found by** a model reviewing release 0.1.0.

**How it showed.** A 20 s rollout blamed a harmless deploy for good, and during a repair the verdict was `unexplained`. After the
[rebuild](../decisions/what-each-record-had-seen.md), two cases were left. A version that never withdraws an entry, or leaves out a permit until it is
restarted, was cleared in a complete answer.

**Cause.** Replay read all devices at one instant, and fixed durations covered for that. In the two last cases, any missing output that was
not a reaction to the cause was taken for a repair on its way, and one that a restart brought counted as merely late.

**Fix.** Each key is replayed from the inputs that its record had seen. A missing output of a version that declared no change is `in_flight`
if the app makes no statements, or if its input came before the loss. One that came only after a restart has not come. And a record that its
clock dates before its cause is no bug.

Such an incomplete answer names the version as a guess once the output has taken longer than the same entry did before. No complete answer
depends on that.

**Tests.** `SlowNetworkTest`. Its test of a repair that has not come is now two: complete with statements, and `in_flight` without.

**Cost.** Without statements, a question asked during a repair is incomplete if the app has a version that declared no change. That version
may then be shown as a likely cause until the repair arrives. The statements `sent` and `applied` are an optional addition to the protocol.

I first meant to leave the complete answer, with the version in `context.untried`, since a slow repair and a missing one have the same
records. But without statements it would say for ever that the repair is on its way.

**Again.** On a real node, the case of the restart later gave a complete answer once more, if the question had also been asked before the restart. Whether the app had restarted was taken from
a read of the window's end, which need not know of later incarnations. It is now read through the time at which the output came. `SlowNetworkTest.norIfTheMomentWasReadBeforeTheRestart` was not run before the fix; the repro was, and failed.
