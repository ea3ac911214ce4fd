# L1059: what the source recorded after `restore` had run passed for live

**Found by** a model testing restores. The fix of C1006 had widened it.

**How it showed.** The old cluster went on until the new one was up. A half-resent feed then had a record from after the restore, so a bare progress line was taken, and `why` gave a complete `no_fault`.

**Cause.** `RestoreGuard` took the time of the command for the time at which writers came over.

**Fix.** It goes by the cluster's first start (`FirstStart`). Each node notes its own, and takes an earlier one from its peers.

**Not taken.** Dating the origin anew would have made nodes that were restored together disagree on it, and moved its gaps. The running process's start needs no file, but would refuse live writers after every restart.

**Test.** `ResentFeedTest.whatTheSourceRecordedUntilTheFirstStartMayBeHalfResentToo`.

**Cost.** The file `started.json`. What a source records while both clusters run is not guarded: that is a stream with two writers, as in any cluster.
