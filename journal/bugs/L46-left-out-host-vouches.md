# L46: a host that was left out of a restore vouched for what the backup lacks

**Found by** a model testing the fixes to restore.

**How it showed.** Two of three hosts were restored. A JSON writer retried its progress line at the third while the cluster started. It was acknowledged, and `tuples` was then complete with one of two lines.

**Cause.** The [guards of a restored cluster](L26-restore-reuses-ids.md) need the backup's `Origin`. A node without one served at once, and asked its peers for it once a second.

**Fix.** Pings and their answers say whether the cluster was restored (`OriginWatch`). A node that hears so counts no peer as up until it has fetched the `Origin`, so it neither votes nor learns the time. A load waits until its node has the `Origin`, or has heard from a node that has run without one, or from all. The node asks only those that say they have one, which ends the guess that three denials are enough.

**Test.** `PartialRestoreTest.aHostThatWasLeftOutServesOnlyOnceItKnowsTheBackup`, which failed before.

**Cost.** The field `restored` in pings and their answers.
