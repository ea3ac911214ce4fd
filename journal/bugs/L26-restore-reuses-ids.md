# After a restore, ids were used again and marks covered lost records

**Found by** a model testing the operator's tools, and one reading public reports on etcd.

**How it showed.** An agent was given an incarnation that had begun after the backup, so an id that a switch cited became an innocent line. A JSON
Lines feed that carried on had its next progress line vouch for all that was lost, and `why` said `no_fault`.

**Cause.** A restored cluster did not know that it was one. A claim gets the next number that the cluster has not seen, and a progress line follows
whatever the cluster holds.

**Fix.** Each node keeps an `Origin`: the backup, the streams' lengths in it, and a least incarnation, which is the time of the restore in seconds.
Nodes that are added or emptied get it from the others. A claim below that number is refused as taken, for any device, and agents of every release
then skip to it. A progress line that names no seq is refused where it could follow lost records, and so is a record that is dated after the restore
and takes the first id that the backup lacks. Sending the feed again from the backup's end still works.

| Other way | Why not |
|---|---|
| Append a gap to each stream | It would take an id that a lost record has |
| Begin a high incarnation for each device | Misses devices that began after the backup, and shuts out writers that number their own |
| Count on from the highest number, plus a stride | Restoring one backup twice would use the same numbers |

**Tests.** `BackupTest.noIdIsUsedTwiceAndNoMarkCoversWhatWasLostEvenOnNodesThatWereEmptiedSince`. `aLargerClusterGivesTheSameAnswerAndGoesOnRecording`
went on in the restored incarnation, and now begins a new one.

**Cost.** Ids are longer after a restore. In a restored cluster a JSON Lines incarnation must begin with a record, and a progress line by itself costs
a second check with the peers. A cluster that 0.1.0 restored has no `Origin`.

The two scripts on reused ids no longer set up: one gives the new cluster an old spool, which is now refused, and the other expects `no_fault` without
probes. So only the test above shows that part.
