# C767: a restore that was killed at its very end could not be repeated

**Found by** a model testing disks and restarts.

**How it showed.** The repeat said that the first node already had data, while the others were still marked as unfinished.

**Cause.** The marks go one by one.

**Fix.** While any node is unfinished, a repeat also takes a node that holds this very backup and has never started. The mark is now written in place, since its temporary file passed for data too.

**Tests.** `RestoredOriginTest.aRestoreThatHadFinishedSomeOfItsNodesCanBeRepeated` and `butNotOverANodeThatHasRun`.

**Cost.** None.
