# W7276: `incidents --since 5s` was complete and empty during a long silent loss

**Found by** a model testing `incidents`. Over 50 racks, a spine had lost half of a pair's packets for a minute. Of 25 lists of the last 5 s, 17 were complete and empty.

**Cause.** The present's counts are read to the last whole 5 s, which often lay before the window's beginning. Since C7004's fix, the list then read no counts, and named nothing as missing.

**Fix.** The end is rounded down only if that leaves the window a whole 5 s. A shorter window reads all its closed counts, as a past one does.

**Test.** `WideIncidentsTest.aWindowOfTheLastSecondsHasTheSilentLossThatGoesOn`.

**Cost.** Such a list sums the unfinished 5 s anew, once for each second in which it is asked for. A longer window still leaves out the last seconds' counts (W7007).
