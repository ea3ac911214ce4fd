# C1132: upgrading a node while another is down stopped JSON writers

**Found by** a model testing upgrades.

**How it showed.** Of three nodes of 1c5b57d, c is killed. a is stopped cleanly and started on this release. JSON writers are put off until c returns, though no machine booted.

**Cause.** 1c5b57d keeps no anchor, so `DiskWitness` took the first start on its disk for a boot.

**Tried, and undone.** 1c5b57d makes `STAMP` anew at each start. If that file was born since the machine booted, on the file system of `/` or of the temporary folder, the start did not count as a boot.
The finder's script passed. But files can be put back in place with no boot, and an acknowledged record was then overwritten: [L1310](L1310-files-put-back-pass-at-an-upgrade.md).

**Test.** Its script in checks/known-bugs is expected to fail.

**Why the wait is the price of a right answer.**

| | Harmless | Rolled back |
|---|---|---|
| 1 | c is down, and a stops | The same, and a's data is copied |
| 2 | | a and c start on 1c5b57d, cut off from b, acknowledge X, and stop. The copy is put back |
| 3 | a starts on this release | The same |

1c5b57d keeps no state outside the cluster folder, and b hears nothing in either. So a and b act alike in both, and must wait.

**Retired.** Releases before ca6e27d9 no longer run beside this one: see [K11](K11-older-node-ignores-a-second-switch.md). All nodes stop for such an upgrade, and the script is deleted.
