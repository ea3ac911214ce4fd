# C41: a damaged `OWNER` file stopped the node

**Found by** a model reading the fix of [L11](L11-wrong-disk-is-wiped.md).

**How it showed.** With one flipped bit, or an empty file, the node exited with status 2 and said that the folder was another node's.

**Cause.** Anything but the expected line counted as another owner.

**Fix.** The file has a second line with a checksum. Only a sound file can name another owner. A damaged one is written again, if its checksum is this node's or the folder passes the checks for one that names nobody. A file of one line is believed as before, and gets its checksum.

My first try also trusted a first line that was right. But one flipped bit turns `recorder-0` into `recorder-1`.

**Tests.** `NodeFilesTest.aDamagedOwnerFile*`, which failed before, and `anOwnerFileWithoutAChecksumIsBelieved`.

**Cost.** One more line in the file.
