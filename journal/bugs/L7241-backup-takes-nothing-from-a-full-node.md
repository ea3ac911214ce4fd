# L7241: a backup took no counts from a node that was one entry behind

**Found by** a model testing the fix of [L6407](L6407-backup-lacks-counts.md).

**How it showed.** Only c kept counts for long, and its disk filled. `backup` waited a minute, said that c had stayed away, and exited 0 without the old counts.

**Cause.** A node refused a page unless it had the last entry that was asked for, and a backup asks up to the newest.

**Fix.** Of counts and packets, a node gives those that it has. Changes still come from a node that has them all.

**Test.** `BackupTest.aNodeThatLacksTheNewestPacketsGivesThoseThatItHas`.
