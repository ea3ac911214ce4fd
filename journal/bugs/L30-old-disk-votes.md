# L30: an old disk voted without having caught up

**Found by** a model reading the replication docs.

**How it showed.** c was down while a and b acknowledged. Then a returned with an old disk while b was down, c vouched for it, and one id got two contents.

**Cause.** Any neighbour that remembered no later generation vouched for a disk, however little it could know.

**Fix.** The disk's note lists the neighbours that were down while it was written, and those cannot vouch for it. Nor can a blank one. The note also has a stamp ([L38](L38-copy-put-back-in-place.md)), so a folder that was copied back is known for a copy, and nobody vouches for it. Either way the node needs all of a shard's peers. A copy's keeper waits too. The doubt outlasts restarts.

**Tests.** `OldDiskTest`, `NodeFilesTest.aCopyHasAnotherStamp`.

**Cost.** Availability, in two cases. If the nodes stop one after another under load, and the last does not return, the second cannot vote until that one returns or is replaced: see [C35](C35-dead-node-never-replaced.md). A data folder that was moved by copying needs both peers once. Two new fields in the disk's note.

| Rule | A restart with one node down | Power cut, one stays down | Copied files | Snapshot, witness away |
|---|---|---|---|---|
| Before | Votes | Votes | Wrong | Wrong |
| Always wait for both peers | Stalls | Stalls | Safe | Safe |
| Chosen | Votes | Votes | Safe | Safe, but for the case below |

## Snapshots beneath the file system

The first fix worked only under load, as a model fixing the rest found. An idle disk noted no absent peer, and its generation stood still. So a snapshot from any time between two writes passed for current.

**Fix.** A peer is noted as absent whenever it is down, and an idle disk's generation rises every second. All the neighbours together vouch for a disk even if each was absent or is empty. Without that, `RivalsWithoutOneNodeTest.aLockThatWasLeftBehind*` stalled for good: the survivor's lock stayed lapsed, and the emptied node waited for it.

**Tests.** `OldDiskTest.norIfNothingWasWritten*` and `aSnapshotOfAnIdleNodeAgesToo`. Both gave one id two contents before.

**Cost.** An idle node syncs its note about once a second for itself and once for each neighbour. Nodes that stop one after another now need the last one in an idle cluster too, as they did under load. `KeepersTest.emptyAndOldDisks*` recorded in just that state, which is the first script's with a snapshot for its copy. It now records after each of two restarts in turn, and still changes the map after both.

**What cannot be fixed.** Take two histories. In one, a and c lose power together, and b dies before they return. In the other, c loses power, a's disk is snapshotted at that moment, a and b acknowledge a record, b dies, and the snapshot is put back. In both, a and c start with the same bytes and hear only each other. So they do the same in both, and a rule that is safe in the second never records in the first: a cluster of three would not survive a power cut that destroys one machine. `OldDiskTest.aSnapshotFromTheMoment*` is expected to fail.

The same holds for a keeper that dies within 0.2 s of a vote and is put back to the second before it. Holding each vote until the peers remember it would only shorten that moment. Two maps of one version are then [noticed and replaced](L22-map-from-elsewhere.md), and no shard is deleted on a map's word.

The machine's boot id or a mount id could prove that no snapshot was put back. Neither survives a power cut or a container's restart, so they could not decide this case.

A second model went through this again, and found nothing left to try. Letting c speak only if it has run without a break does not help: cut it off instead of cutting its power, and the two histories are alike again. Stalling in both would not even end with a replacement, which needs disks that are vouched for.

**Since then:** [a bare progress line is now put off, and the rest is shown to be impossible](../decisions/disks-that-go-back.md).

**And then** [the choice was reversed](../decisions/anchored-disks.md). `OldDiskTest.aSnapshotFromTheMoment*` passes, and so does `norIsOneOfANodeThatHadStopped*`, which failed before. [L950](L950-incarnation-begun-again.md) is left.

## A snapshot with every anchor

With no boot, three kinds of snapshot still passed for current.

| Snapshot | Fix | Test |
|---|---|---|
| Of the whole cluster folder, without systemd | The anchor is in the temporary folder, which cannot go back without a boot. A missing or stale one counts as a boot | `LostDisksTest.theAnchorOutlives*`, not run without the fix |
| From the node's last 0.2 s | A vote in a second round, which all but a claim's holder need, first raises the generation and the anchor | `OldDiskTest.norOneFromTheMomentBefore*`, which failed before |
| Put back a second time, found by reading: the first start had lowered the anchor | Only a rise moves the anchor | `norOneThatIsPutBackASecondTime`, which failed before |

**Cost.** Each second round writes the disk's note with the sync that it has anyway, and 57 unsynced bytes. Each node leaves a small folder in the temporary one.
A container without a lasting `$RUNTIME_DIRECTORY` boots at each start, and the first start after the upgrade counts as a boot too.

**What no rule can fix** is a snapshot of a machine with its memory.

| | Harmless | Rolled back |
|---|---|---|
| 1 | c is cut off. a is frozen | c is cut off. a is snapshotted, memory and all |
| 2 | b goes down | a and b acknowledge X. b goes down |
| 3 | a thaws, and c is back | a resumes from the snapshot, and c is back |

From step 3 on, a and c have the same memory, disks, clocks and messages. So has any writer but X's. To be safe, c would have to refuse to work with a after any time out of touch, until b is back.
But c need not even be cut off: it is enough that X had yet to reach it, and c cannot know of that. So c could never work with a once b is down, and no single failure would be survived.
`OldDiskTest.norOneThatHasItsMachinesMemory` is expected to fail.

**That was wrong for a running node,** whose monotonic clock goes back with it. [It now finds that out](../decisions/snapshots-with-memory.md), and acts as after a boot. `OldDiskTest.norOneOfARunningNode*` failed before.

## Closed: no fix is possible

| | Harmless | Rolled back |
|---|---|---|
| 1 | a and c stop together | c stops, and a is snapshotted at that moment |
| 2 | b dies | a and b acknowledge X. b dies, and a is put back |
| 3 | a and c start | a and c start |

At step 3, a and c hold the same bytes in both columns, and P81 requires them to record in the first. A model simulated both, with and without a boot, and all of about 870 messages were identical.
So any rule does the same in both. It takes three faults, and [L1100](L1100-agent-after-a-rival-and-a-snapshot.md) a second writer too.
TigerBeetle's manual and Kafka's KIP-856 also say that a voter which forgets can lose committed data.

It is now an assumption in the manual. `OldDiskTest.norOneThatHasItsMachinesMemory` stays, and is expected to fail. [The aftermath](L9024-two-contents-for-one-id.md) is noticed.
