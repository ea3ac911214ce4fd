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
