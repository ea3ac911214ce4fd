# W918: a line under a new heading gets its old author

**Found by** a model testing the config adapter.

**How it showed.** Bob changed `interface swp48` to `swp1` while the adapter was down, and the `shutdown` of swp1 was Alice's.

**Cause.** Only the line's own blame counted.

**Fix.** A line keeps its author only if it had the same headings in that commit. Otherwise nobody is named. The headings' own blame would miss a heading that was deleted.

**Test.** `GitSourceTest.aLineThatCameUnderAnotherHeadingIsNotItsFirstAuthors`.

**Cost.** At a start, each version of a file that still has a line in it is read once more.
