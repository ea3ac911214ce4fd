# L7100: a backup lacked the counts of a node that restarted meanwhile

**Found by** a model testing the fix of [L6407](L6407-backup-lacks-counts.md).

**How it showed.** Only c kept counts for long. It was killed as the backup began, and started at once. The backup exited 0 without those counts. If c came back between the list of streams and the pages, the restored cluster called them a `gap`.

**Cause.** A node that was not up was passed over at its first failure. And c's pages lack the floor that explains the streams which the others have freed.

**Wrong guess.** That naming the node was enough. A nightly job reads only the exit code.

**Fix.** If the other copies show that something has expired or been freed, the backup waits a minute for the node, once for each absence. A device whose streams were listed without that node takes no pages from it.

| Other ways | Outcome, on paper |
|---|---|
| Always wait | A minute for nothing in every backup of a young cluster with a node down |
| Exit 3 even if it is down | Every backup of an old cluster with a node down would be called incomplete, though it has all that the cluster can show |

**Tests.** `BackupTest.itTakesTheStreamsThatOnlyOneReplicaHasKept` and `HoldersTest`.

**Cost.** Once counts or packets have expired, a backup with a node down takes a minute longer.
