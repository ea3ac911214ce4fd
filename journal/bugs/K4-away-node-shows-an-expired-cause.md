# K4: a node that was away during a sweep showed causes that had expired

**Found by** a model reading the manual.

**How it showed.** It kept its copy whole until the next sweep, which by default is days later.

**Cause.** Nothing told it that it had missed one.

**Fix.** It asks its peers as soon as it has started, and then every second. If they are still removing, it takes on their decision. If they have finished, it leaves old records to them until it has their stubs.

**Tests.** `SweepFaultsTest.aNodeThatMissedASweepLeavesOldRecordsToItsPeersWhileItCatchesUp` and `oneThatReturnsDuringTheRemovalTakesOnTheDecision`.

**Cost.** See [the decision](../decisions/fenced-and-saved-sweeps.md).

**What failed, and what is left.** It can still show one in the moment before it has asked. The other two parts of K4 are unchanged: budgets take packets and counts before their age, and a node that is short of streams frees old gaps. The only other course there is to stop recording.

Hiding old records from the start until the peers have been asked was judged on paper. A node that starts alone would then name no old config line, and one that was only cut off cannot know to hide any.
What it shows meanwhile is the true cause, so that price was not paid.

## The second fix

A node answers nothing until a reply to its ping has given it the time. That reply now names the last sweep that the peer knows to be decided (`SweepNews`), and a node that had no part in it leaves old records to its peers from that moment.

| Option | Trouble |
|---|---|
| Hide old records from each start until the peers have been asked | After a restart of all nodes, every replica hides them at once |
| Hold reads back until then | That call can queue behind a sweep's scans, or wait 5 s for a paused peer |
| **The number in the reply to a ping** | Chosen. A restart that missed nothing costs nothing |

**Test.** `MissedSweepTest`, on real nodes, which failed before.

**Still open.** A node that is still cut off: `SweepFaultsTest.aNodeThatIsStillCutOffShowsNoExpiredCause`. It cannot tell that from two dead peers, so hiding would cost the last survivor every old config line. That was not built.
The same holds for one that has restarted and heard no peer: `norDoesOneThatHasRestartedAndHeardNoPeer`.

## A limit, and no wrong answer

Checked again against the code. A record that a cut-off node shows is the one that was acknowledged, and the reply is marked. Since [W3701](W3701-cut-off-node-hid-a-late-gap.md) its diagnoses of old time are incomplete as well.
A budget's removal moves the floor, so an answer says `expired`; the only other course is to refuse new packets. Both are now in docs/limits.md, and the two tests stay to show the first.

Hiding old records on any cut-off node was weighed again, and left: the last node's export would then lack every old entry that is still live. [The lease](K21-cut-off-node-serves-the-revoked.md) bounds what is left to a sweep that ends within 5 s of the cut, or 30 s for an admin.

## The third fix

The lease can be waited out on the other side. No sweep begins without a node until the leader has seen it away for 30 s, by when it shows no records to anyone. A node that drops out later fails the sweep, or is already withholding. Nothing is hidden, so the last survivor loses nothing.

**Test.** `SweepFaultsTest.noSweepBeginsWithoutANodeUntilItsLeaseIsOver`.

**Cost.** A sweep that falls due within 30 s of a node's loss is put off, by an hour at most.

**Still open.** The wait is no longer than an eighth of the stay, which is the rest between two sweeps, so it falls short if that is under four minutes. The two tests that are expected to fail have a stay of 0. The whole wait was weighed there too:
it would add 30 s to each of about ten tests on real nodes, and the outside check would have to keep each node away that much longer. A node of a cluster of two has no lease. And a node that comes back during a mark, and is cut off again before its end, is not waited for.
