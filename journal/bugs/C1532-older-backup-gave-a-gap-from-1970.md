# C1532: a backup by 1c5b57d's command gave new agents a gap from 1970

**Found by** a model testing restores in a chain. The first fix of [K3](K3-older-command-drops-a-restores-gaps.md) caused it.

**How it showed.** An agent added a device to a restored cluster. After that cluster's backup was restored, lists about any earlier time were incomplete for good.

**Cause.** A node serves a restore's gap as an empty incarnation, for commands that know nothing of restores. That of 1c5b57d saves it beside the restores. The incarnation's number then passed for that of a JSON writer, whose gap is over all time.

**Fix.** `restore` drops that incarnation where the manifest's restores say the same, by the method that today's `backup` uses.

**Test.** `RestoredOriginTest.aBackupThatHasAGapInBothFormsHasItOnce`, and the finder's script, which failed before.

**Cost.** None. A cluster that has already been restored from such a backup keeps the gap.
