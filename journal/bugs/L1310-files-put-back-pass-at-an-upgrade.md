# L1310: files that were put back in place passed for current at an upgrade

**Found by** a model testing the fix of [C1132](C1132-upgrade-beside-a-dead-node.md), which caused it.

**How it showed.** On 1c5b57d, a's data is copied as c dies. a and b acknowledge a record and are killed, and `cp -a` puts the copy back. Upgraded, a and c acknowledged a rival for that id.

**Cause.** The fix held that a folder on the root's file system cannot go back without a boot. Its files can, and `STAMP` keeps its birth when it is overwritten.

**Fix.** That fix is undone. Comparing each file's two times of change would catch `cp -a`, but not a plain `cp`.

**Test.** `OldDiskTest.theFirstStartAfterAReleaseThatKeptNoAnchorIsDoubted`, which replaces the test that demanded the opposite.

**Cost.** C1132 is open again.
