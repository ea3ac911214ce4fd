# A refilled node called recent counts expired

**Found by** a model reviewing release 0.1.0.

**How it showed.** After a refill, counts of the last ten minutes were `expired`, because older ones of that switch had been. From reading, a move and
a restore did the same.

**Cause.** A skip carried a seq and a hash, and no time. The floor was guessed as the end of the next sealed extent.

**Fix.** The floor's time travels with a skip: in `Copy`, in the journal and in a backup's pages. The guess remains for what 0.1.0 wrote.

**Tests.** `TrafficHistoryTest.aCopyOfWhatIsLeftExpiresNoMoreThanItsSource`, and `BackupTest.itTakesPacketsFromTheReplicaThatKeptTheMost`.

**Cost.** A new field in `Copy`, and a new kind of journal record: store version 5. A folder of version 4 is relabelled once it has opened.
