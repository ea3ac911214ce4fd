# T1111: `ReclaimerTest` depended on when checkpoints came

**Found by** a model running the tests in real time beside other load. `withoutAnyRoomItStaysOwed` found the space already given back, in two runs of four.

**Cause.** The test needs a live block in the same file as the swept ones, or RocksDB can drop that file without any room. But its store had journal files of 64 KiB,
so checkpoints ran in the background while it was filled, and each ended a file. With three files, the deletions made the fourth, at which RocksDB compacts by itself. The product was right.

**What failed.** Five forced checkpoints did not show it. Of one to seven, only two did, with 57,646 bytes left where the failure had 60,604.

**The fix.** That test's store has journal files too large for any checkpoint but its own. Its records and assertions are unchanged.

**Cost.** None.
