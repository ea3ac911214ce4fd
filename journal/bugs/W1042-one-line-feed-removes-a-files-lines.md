# W1042: one line feed removes the lines of a file with CR line ends

**Found by** a model testing the fix of W914, which caused it.

**How it showed.** Four false removals, and then no edit in a complete `changes`.

**Cause.** One LF anywhere turned every CR into a space, so that lines had git's numbers. The file became one comment.

**Fix.** What ends a line is decided on the spot: an LF, or a CR that is not next to one. `GitAuthors` translates to git's numbers, and takes no blame for lines that are one to git.
Going by the commoner line end was rejected, since one edit could still tip a whole file.

**Test.** `ConfigWatcherTest.aLineEndsAtACarriageReturnWhateverEndsTheOthers` and `GitSourceTest.linesThatAreOneToGitShiftNoAuthor`.

**Cost.** Below a CR in mid-line, numbers are higher than git's, as they were in 1c5b57d.
