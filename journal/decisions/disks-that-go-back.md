# Disks that go back unseen: who else could know

[L23](../bugs/L23-emptied-founders.md), [L30](../bugs/L30-old-disk-votes.md) and [L65](../bugs/L65-empty-disk-and-old-copy.md) had each been set aside with the same argument: the nodes cannot tell the bad history from a harmless one.
That shows only that they must do the same in both. It excuses a wrong answer only if the harmless history *forbids* the safe act, and the promises let a fault cost time.
So each was asked again: which act is unsafe, can it be left out in both histories, and who outside the nodes remembers?

| Who could know | What it gives |
|---|---|
| An agent | It names a seq in every batch and mark, so it finds any hole, and begins a new incarnation after a gap. It also knows the newest map |
| A JSON writer | The same, if it sends its last record before a progress line. A bare progress line knows nothing |
| The cluster folder | The newest map, unless the folder is old too, which is L23 |
| A seal at a clean stop | Nothing: it goes back with the disk. The usual old copy is one of a stopped node |
| The boot id | It could prove that no snapshot was put back, but only where the machine has not restarted. The hard case is a power cut |
| All three holders | Everything, at the price of never recording again once one is destroyed |

## L65: fixed

Two old copies look like two nodes that were moved by copying. The only unsafe act is to take a bare progress line, and its writer has another way: to repeat its last record.
So both histories now refuse it. A copy counts as a lost disk, and the distinction between the two is deleted.

**Cost.** After two of a shard's nodes are copied *at once*, an HTTP writer repeats its last record until one mark has passed that time, and incarnations must open with a record from then on.
`record` repeats by itself, if the record is in its input. Agents notice nothing, and moving one node at a time costs nothing. A cluster of one node has no second disk, and trusts its folder.

**Tests.** `GuessedEndTest.orIfBothAreSuchCopies`, in six orders. Two more replace the one that let a cluster be copied at once for free.

## L30: one part fixed, the rest impossible

**Fixed.** A node that crashed while the missing peer was up already denied nothing in a read. Yet it voted for a bare progress line, which is a denial that lasts. It now puts that off,
until the peer returns or is replaced, or the writer repeats its last record. The cost falls on JSON writers after a power cut that one machine does not survive.
`OldDiskTest.aSnapshotFromTheMoment*` failed before, and `afterThatPowerCut*` holds the other side.

**The rest.** Take two executions, with one record saved everywhere:

| | Harmless | Rolled back |
|---|---|---|
| 1 | a and c lose power | c loses power, and a's disk is snapshotted |
| 2 | b is destroyed | a and b acknowledge X as record 2. b goes down, and the snapshot is put back |
| 3 | a and c start. A writer sends Y as record 2 | The same, from a writer that does not know of X |
| 4 | | b returns, later than any given time |

Up to step 4, a, c and that writer have the same bytes and receive the same messages. X's writer is silent in both, and so is b. In the first, they must acknowledge Y at some time T:
otherwise a restart, and the loss of one machine, end recording for good. So they do at T in the second, and b returns after T. Waiting, or asking an operator to declare b dead, only moves T.

The same goes for denials, if the snapshot is of a cleanly stopped node or of one that had seen b down. The harmless twin is then an ordinary restart beside a dead node, in which answers
must be complete ([C11](../bugs/C11-progress-refused-after-restart.md)). In the other, a and b wrote while c was cut off from both.

## L23: one part fixed, the rest impossible

**Fixed.** Agents state their map's version in each frame of changes. A node that has the first map now takes nothing from an agent with a later one. Those are the writers that the grown cluster has.
This had been rejected because it shuts such agents out of a cluster that is rightly set up again from its first folders. But they only wait, and are told to take a new folder, which is a smaller harm than a lost record.
`WrongMapTest.whileNoneCan*` lost its record before.

**The rest.** On the first day, three empty founders with map 1 hear only each other, and a writer with a first-day folder sends a record. In the second execution the cluster has grown, the founders are set up
again from those same folders, every later member is cut off, and the same writer sends the same record. All files and messages are alike. They must acknowledge it on the first day, so they do on the second.
A command that founds the cluster would not help: whoever sets the founders up again runs it again, as on the first day. Only state outside every folder could, and the product has none.

## Checked by a model that wrote none of it

**Both arguments show that the nodes cannot tell the histories apart. That they must then record is a choice.** For L30, the nodes could wait until an operator removes b. A loss would then take two lost disks,
which nothing promises to survive, and the price is that any restart beside a dead node stops recording. For L23, a founding command would help whoever sets the founders up *to rejoin*, and so does not run it;
the price is a step in every installation. Neither price is paid, so an acknowledged record can still be lost. Both are known issues again, with their first tests, beside the tests of what holds.

**What the refusal costs.** A writer on three real nodes sent records and bare progress lines:

| After | Bare progress lines |
|---|---|
| Each step of a rolling upgrade from 8018822 | Taken |
| One node killed; then a second, or both others, restarted or killed and back | Taken |
| All stopped cleanly, and two back | Taken |
| All killed and two back; or one killed, a second lost meanwhile, and the first back | Put off |

They were put off for as long as the third node was away, even on a device that began afterwards, and after the writer had repeated its last record. But whatever a rolled-back disk lacks is older than the node's start.
So the refusal now ends as L65's does, once the stream has a record or a mark from after that. A writer that only ever retries its bare line still waits for the third node, or its replacement.

## The choice

No protocol can tell either pair of histories apart, as the checker agrees, so what is left is which to serve. We keep recording.

- L30's harmless twin is a restart beside one dead machine. The promises require that to work with no operator. The harmful one needs three faults at once: a dead node, a second out of touch, and a disk rolled back beneath its file system.
- L23's twin is every first installation. A founding command would break each script that follows the released manual, and would not help whoever repeats that script, which is how the founders come to be set up again.

Both stay limits, stated in the manual's page on replication with what to do instead. Their tests stay too, as expected failures, so that the limit is shown and not only described.
