# W1043: a guilty line is shown among other lines than its own

**Found by** a model testing the config adapter.

**How it showed.** After an ACL was put at the top of a file, a complete `/v1/lines` had 5 of 7 lines wrong.

**Cause.** A record keeps the number of its own revision, and `NearbyLines` mixed the numbers of all revisions.

**Fix.** The adapter [records how far lines have moved](../decisions/line-shifts.md), and the listing gives the numbers of the time asked for. Two lines with one number make it incomplete.
For a removed line the page asks for the file just before, and it draws no neighbours unless the line is in its place.

**Test.** `LinePlacesTest` compares every line of every version of randomly edited files. `ChangeSearchTest.twoLinesWithOneNumberShowThatAMoveWasNotRecorded`. The page's part has no test of its own.

**Cost.** One more record for an edit that moves lines, even by a comment. So `ConfigWatcherTest`, which lists changes, now leaves out `line_shifts` as it does `first_look`.

**What is left.** Earlier adapters recorded no shifts. Their stale numbers are noticed only where two collide. An understood statement that moves to another file is listed in neither until the adapter restarts.
