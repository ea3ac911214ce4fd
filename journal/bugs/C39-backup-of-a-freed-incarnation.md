# C39: a backup failed if an old incarnation was freed while it ran

**Found by** a model checking the promises.

**How it showed.** `backup` waited a minute for "entry 1" of a stream that no node had any more, and exited 1.

**Cause.** A backup notes all the ends first, and since [C05](C05-streams-are-never-freed.md) a stream can be freed before its turn comes.

**Fix.** When no node gives a page, the backup asks for the device's streams again. If that one has gone, it copies the device afresh, up to the new ends. Leaving out the one stream would be cheaper, but could save counts without the state that records their gaps.

**Tests.** `BackupDuringSweepsTest.anIncarnationThatIsFreedMeanwhileIsLeftOut`. It was not run without the fix; the finder's script was.

**Cost.** Such a device is copied twice.
