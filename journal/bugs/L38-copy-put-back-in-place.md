# L38: an old copy that was put back in place still voted

**Found by** a model testing the fixes to the store and the map.

**How it showed.** The script of [L30](L30-old-disk-votes.md), with the copy put back as by `rsync -a --delete`, gave one id two contents.

**Cause.** The stamp was the inode and birth time of a file that never changes, which such tools leave alone.

**Fix.** Each start makes a new file `STAMP`, which holds a random stamp and its own inode and birth time. One that is put back, whether replaced or overwritten, names another inode, and the node draws a new stamp. One rename replaces the file, so a crash never looks like a copy. The time of the last change was not used, since `chown` alters it.

A model checking the promises saw that a copy made of hard links keeps the inode. So each start also empties the file that it has replaced.

**Tests.** `NodeFilesTest.soHasOneThatIsPutBackInPlace` and `andOneThatIsMadeOfHardLinks`.

**Cost.** Three syncs at each start. A copy that is taken while the node runs, and put back in place before its next start, is left to its peers to notice.
