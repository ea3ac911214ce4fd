# C1445: `why --from` said that its answer differed, and not in what

**Found by** a model that opened six files of 1c5b57d. Two said "differs", with the same verdict and causes.

**How it showed.** The note quoted the saved answer's first line, which was the new one's too. So it read as if the file were damaged.

**Cause.** No file was damaged or read in part. Later fixes make something else of the same reads. Those six files were not kept, so 1c5b57d saved new ones:

| Files | Same | Shown as saved, for want of reads | Differ |
|---|---|---|---|
| 8 of the demo | 6 | 2 | 0 |
| 240 of 30 random incidents | 80 | 160 | 0 |
| 120 of 60 histories of filters | 79 | 29 | 12 |

Seven of the twelve differ in `headers`, one in an earlier outage's share, one in the device that is missing, and three in being complete. None differs in verdict or causes.
The guess that an old file's tally of packets loses something was wrong: each of the 91 repeated answers equals this release's answer on the whole history.

**Fix.** The note names the fields. The docs say how to print the saved answer.

**Test.** `LaterEvidenceTest.theFieldsInWhichAnotherReleasesAnswerDiffersAreNamed`. It uses a new method, so it could not be run before.

**Cost.** None.
