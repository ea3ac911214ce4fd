# L58: `device retire` after a restore could use an id twice

**Found by** a model testing the operator's tools, as a lead. It was confirmed by reading, and not run.

**How it showed.** The retirement took the number after the backup's last incarnation, which the old cluster may have given out since. Citations of that incarnation would then lead to the retirement.

**Cause.** Only an agent's claim was held to the restored cluster's least number.

**Fix.** `status` gives that number, and `device retire` goes no lower.

**Test.** `BackupTest.noIdIsUsedTwiceAndNoMarkCoversWhatWasLostEvenOnNodesThatWereEmptiedSince` checks the number. The command's use of it has no test.

**Cost.** A restored cluster's `status` has the field `least_incarnation`.
