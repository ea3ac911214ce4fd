# C1132: upgrading a node while another is down stopped JSON writers

**Found by** a model testing upgrades.

**How it showed.** Of three nodes of 1c5b57d, c is killed. a is stopped cleanly and started on this release. JSON writers are put off until c returns, though no machine booted.

**Cause.** 1c5b57d keeps no anchor, so `DiskWitness` took the first start on its disk for a boot.

**A wrong guess.** It was first set aside, since a snapshot has the same note as the current disk. But the anchor only rests on a folder that cannot go back without a boot, and the data may be in such a place itself.

**Fix.** 1c5b57d makes `STAMP` anew at each start. If that file was born since the machine booted, on the file system of `/` or of the temporary folder, the start is no boot.
This release writes a word into its own `STAMP`, so a start of its own never counts as such evidence. The time of birth is the wall clock's: a clock that is set back, at a boot, to before the node's last start could deceive it.

**Tests.** `OldDiskTest.anUpgradeBesideADeadNode*`, which failed before, and `NodeFilesTest.theMachineVouchesOnce*`. The finder's script passes.

**Cost.** None. A first start that fails after it has renewed the stamp makes the next one a boot.

**Still open** for data on a volume of its own: `OldDiskTest.soIsOneWhoseDataHasItsOwnVolume` is expected to fail.

| | Harmless | Rolled back |
|---|---|---|
| 1 | c is down, and a stops | The same, and a's volume is snapshotted |
| 2 | | a and c start on 1c5b57d, cut off from b, acknowledge X, and stop. The volume is put back |
| 3 | a starts on this release | The same |

1c5b57d keeps no state outside the cluster folder, and b hears nothing in either. So a and b act alike in both, and must wait.
