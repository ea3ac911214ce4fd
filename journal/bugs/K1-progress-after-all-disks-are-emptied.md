# K1: a progress line vouched for records that no node remembered

**Found by** a model reading the journal.

**How it showed.** Every data folder is emptied. A JSON writer's bare progress line is taken, and its device is complete without its records.

**Cause.** A lost disk was known only from a peer's memory.

**Fix.** A node's [anchor](../decisions/anchored-disks.md) outlives its data folder, so it knows by itself that it was emptied. Two such nodes refuse the line, as after any two lost disks.

**Test.** `GuessedEndTest.norOnceEveryDiskHasBeenEmptied`.

**Cost.** In such a cluster an incarnation must begin with a record.

**Still open.** If the cluster folders are fresh copies too, nothing remembers: `norOnceEveryMachineHasBeenSetUpAnew` is expected to fail. So it is if all machines go back to snapshots of one moment. Only a progress line that names its seq could tell.
