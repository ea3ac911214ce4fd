# K1: a progress line vouched for records that no node remembered

**Found by** a model reading the journal.

**How it showed.** Every data folder is emptied. A JSON writer's bare progress line is taken, and its device is complete without its records.

**Cause.** A lost disk was known only from a peer's memory.

**Fix.** A node's [anchor](../decisions/anchored-disks.md) outlives its data folder, so it knows by itself that it was emptied. Two such nodes refuse the line, as after any two lost disks.

**Test.** `GuessedEndTest.norOnceEveryDiskHasBeenEmptied`.

**Cost.** In such a cluster an incarnation must begin with a record.

**Still open.** If the cluster folders are fresh copies too, nothing remembers: `norOnceEveryMachineHasBeenSetUpAnew` is expected to fail. So it is if all machines go back to snapshots of one moment. Only a progress line that names its seq could tell.

## Since the anchor has left the cluster folder

Fresh folders on the same machines are now known for emptied ones, and folders that all go back with no boot for copies (`LostDisksTest.theAnchorOutlives*`).

For the rest, take a device whose record 1 is saved, and a writer P that only ever sends progress lines.

| | Harmless | Rolled back |
|---|---|---|
| 1 | All machines lose power | All are snapshotted. Another writer's record 2 is acknowledged, and it ends |
| 2 | All boot. P sends a line | All are put back, and boot. P sends a line |

The nodes and P cannot tell these apart, and no node is absent, so no wait ends the doubt. With new machines for the snapshots, the twin is a new cluster.
The only safe rule refuses P's line for good after any power cut, and in every new cluster. That costs no time but withdraws the documented line, whose meaning is "whatever is already recorded".
A sole writer that sends its last record before the line is safe in both, as every agent is. With two writers, that still passes over the other's later records.

## A line that names its seq

A model reviewing the open bugs proposed two things, and both were built.

| Attempt | Result |
|---|---|
| Count a booted machine's disk as lost, and refuse a bare line for a stream with no record | Undone. The expected failure passed, but 7 tests of sound clusters failed: all six orders of `oneLostDiskIsNoReasonToRefuse*`, and `RecordingTest.aDeviceMaySendOnlyProgress*`. The refusal is final, so a power cut would end writers, and a device with no records could not be loaded |
| **A progress line may carry `after_seq`, and `record` adds it** | Kept. On three real nodes that were set up anew under a running `record -`, 8d13d32 took the line and showed the device complete without its two records. Now the line is refused as a hole |

Sending the last record before every line would do the same, but each replica might unpack a sealed block to compare it, for each quiet device at each line.
The seq is a lower bound, so a device with a second writer goes on. For a node that does not know the field, `record` sends the request again without it.

**Tests.** `RecordingTest.aProgressLineThatNamesASeq*` and `FeedTest.aProgressLineNames*`, which use the new field.

**Cost.** `record` parses a part that has progress lines before it sends it, and not meanwhile; not measured.

**Still open** for a line with no `after_seq`, and for another writer's later records.
