# W1236: lists took a lost device's return for its beginning

**Found by** a model testing restores.

**How it showed.** Two racks and a repository were added after the backup. After the restore, `packets` was complete with none of 50, and `changes` was complete with a restated line as new.

**Cause.** For `packets`, that of [W1237](W1237-window-skipped-a-lost-sources-gap.md); the racks' listings were dated from the return too. `changes` knew a restatement only by an earlier version, which was lost.

**Fix.** W1237's. A list of changes that holds a record of such a first restatement lacks that device (`gap`): the records cannot say whether it is new.

**Test.** `LostBeginningsTest.onlyAWindowThatReachesIntoTheGapLacksIt` and `aLineThatComesBackMayBeNoChange`, which failed before.

**Cost.** No further read.
