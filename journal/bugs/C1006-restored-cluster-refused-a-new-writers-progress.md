# C1006: a restored cluster refused a new writer's progress line

**Found by** a model testing the fix to L923, which caused it. A new device recorded an old change, one of the present, and a progress line, each in its own request. The last was refused as bad.

**Cause.** `RestoreGuard` judged whether a stream had passed the restore by its beginning and its mark, and not by its records.

**Fix.** A stream that the backup lacks has also passed it if its last record is dated since. Seqs have no holes, so whatever was lost is already there.

**Test.** `ResentFeedTest.aStreamThatTheBackupLacksTakesBareProgressOnceItHasARecordSinceTheRestore`. Its first draft sent progress lines along with the records, so its failure showed nothing.

**Cost.** A read of the last record, until the stream's mark has passed the restore. If it cannot be reached, the line is put off.

**Not taken.** Passing every stream that the backup lacks would bring L923 back for those that began after the backup. One with only old records cannot be told from a lost one that is half resent, so its progress line still needs a record in the same request.
