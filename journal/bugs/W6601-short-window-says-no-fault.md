# W6601: a window of under a second said "no fault" in total silent loss

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** `--since 1s`, or a window from now to now, while every packet vanished.

**Cause.** Pulling the end back to the last closed second could shrink the window to an instant, which no count overlaps.

**Fix.** A window with no whole second, whose last second may have silent loss, starts at the last whole one.

**Test.** `LastSecondsTest`, and the law that counts are believed.

**Cost.** One pinned answer takes 3 more reads, in 4 rounds.
