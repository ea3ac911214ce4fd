# W914: a bare carriage return shifts git authors

**Found by** a model testing the config adapter.

**How it showed.** Below a line that ended in CR CR LF, each line had the next one's author.

**Cause.** The adapter ended lines at CR too, and git only at LF.

**Fix.** `Outline.lines` numbers them as git does, unless the file has no LF at all.

**Test.** `GitSourceTest.aStrayCarriageReturnShiftsNoAuthor`.

**Cost.** None.
