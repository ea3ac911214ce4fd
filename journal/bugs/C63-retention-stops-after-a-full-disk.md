# C63: retention stayed stopped on a quiet node after its disk was full

**Found by** a model testing sweeps on full disks.

**How it showed.** The disk had no byte left as a sweep ended. Once there was room the node took writes again, but swept and expired nothing until some stream filled a block.

**Cause.** The checkpoint that ran out of space was on a thread of retention, which only logs a failure. RocksDB then refuses until it is opened again, and only a failure on the sealer's thread brings that about.

**Fix.** The sealer repeats such a checkpoint. It waits while the disk is full, and then has the store opened again.

**Test.** None in the suite, whose fake disk does not reach RocksDB. The finder's script, with real nodes on a full file system, failed in four runs of four, and passed in one run with the fix.

**Cost.** None.
