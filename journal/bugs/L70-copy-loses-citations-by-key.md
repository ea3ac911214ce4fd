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

**Since then:** [shown to be beyond what an export says](records-unseen.md), and then fixed with a richer export.

## The fix

The rule: a line states only what is true of the history itself, never of what one export holds. `lasted` says that no expired record had replaced these seqs by a time.
It speaks for the kept records just before the line, and is stored in the line's first stand-in. The store works it out from its index and its stubs (`Lifetimes`), and the copy answers a doubtful citation with the same code.

| Way | Why not |
|---|---|
| `replaces` on each line, with an id of the export | One number a line, but it claims something of every version that is *not* named. A sweep between two pages makes that false |
| The end on the kept record's own line | The same record would have other bytes in each export, and voters compare bytes |
| Name a version on the last line before its end | Better for a copy that takes export after export, but an incarnation's last line must then list all that is current |
| Let the exporter bisect with ordinary selects | Some 40 reads for each version that a swept record ended |

**What is left,** always as `expired`: versions over 65,536 records or 3,072 distinct ends before their line, and those whose line the copy did not store, as it held those records from an earlier export.
The random test first demanded the source's answer of such a copy too, and failed. It now demands that of a copy and of a copy's copy, and of the fuller one only that it names no other version.

**Tests.** `LaterExportsTest`: the former expected failure, the twins with and without `lasted`, and 240 citations of random histories with a restart. The cost to an export, one index lookup for each kept version, was not timed.
What is left is shown by `SweptAnswersTest.aCopyResolvesACitationFromFarBeforeItsExportsFirstExpiredLine`, which is expected to fail.
