# L70: an exported copy cannot resolve old citations by key

**Found by** a model testing exports and retention.

**How it shows.** An entry cites an app's tuple by key, and the app later records that key again. The swept source explains the entry, and so does a restored backup. A cluster that recorded the exports says `expired`. No answer is wrong.

**Cause.** Stubs say which kept version a swept record replaced, and when. `expired` lines do not, so the copy cannot rule out a swept version between the one that it finds and the citing record.

**Not fixed.** Neither way was built, since each would name an older version in a complete answer.

| Way | Trouble |
|---|---|
| Put the stubs' `replaces` into the lines | It speaks only of what the source kept. A copy may hold more, from an earlier export or from a replica that had yet to be swept, and nothing says when those versions ended |
| Trust the version, since a sweep keeps what a kept record cites | The citing record may come from an export of before its own sweep |

**Test.** `LaterExportsTest.aKeptCitationByKeyResolvesInTheCopyAsInItsSource`, expected to fail.

**Since then:** [shown to be beyond what an export says](records-unseen.md).
