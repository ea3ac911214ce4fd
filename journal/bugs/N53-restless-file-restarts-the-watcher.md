# N53: a file that never rested kept restarting the config watcher

**Found by** a model testing the adapters, by reading.

**How it showed.** One file in a watched folder was written more often than every 50 ms, as a log may be. The whole folder's marks stopped, and after 2 s the watcher began again, with a gap, for as long as that went on. No answer was wrong.

**Cause.** A file was read only once it was still.

**Fix.** After the first second of waiting, a restless file is given as far as its last whole line, if it still begins with all that was given of it. That covers a log, and a file that is touched or written again unchanged.

**Not taken.** Giving any version that happens to be read. What is yet to be written would pass for removed, and then for newly added, which could blame an innocent line. So a file that is rewritten with other lines 20 times a second still leaves gaps.

**Test.** `FolderSourceTest.aFileThatKeepsGrowingIsGivenInWholeLinesAndHoldsNothingUp`, which failed before.

**Cost.** A hash of each file that is read.
