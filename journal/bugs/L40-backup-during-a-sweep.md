# L40: a backup mixed swept and unswept pages

**Found by** a model reading the backup's code, and one checking the promises.

**How it showed.** A restored cluster gave a removed route as live, in a complete read. The entry was on a page from before a sweep, or from a replica that had missed it, and the removal's stub on a page from after. In the same way `explain` named an older version of a key as a cause.

**Cause.** Pages of one stream came from any replica, at any time, on the ground that what is confirmed never changes. A sweep does change it. A node that copies stubs knows that it is then [mixed](L17-replica-that-missed-a-sweep.md), but a restore has no peer to compare with.

**Fix.** Each replica's copy of a stream has an `Edition`, which changes with every block that is rewritten. A stream's pages must all have one, so the backup keeps to one node, and starts the stream again if the edition changes. A sweep waits between two blocks while the stream is being read, or a long stream might never be copied.

| Other way | Why not |
|---|---|
| Start again, without making the sweep wait | A stream whose copy outlasts the rest between sweeps is never saved |
| Save a replica's stubs at the end, and sweep in the restore | A new format, and a scan of the whole stream in one request |
| Read the pages backwards | Right on one replica only, and the file is in order |

**Tests.** `BackupDuringSweepsTest`. All three failed before.

**Cost.** A sweep can wait an hour for a stream, and 30 s for a backup that was killed. A paused node holds up a page of changes for 10 s, where it was 3. Files are read back for their checksum; not measured. The format is the same. Nodes of 0.1.0 give no edition, so a backup that two of them serve can still be mixed, and so can one that has been taken.
