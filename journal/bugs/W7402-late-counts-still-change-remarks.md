# W7402: late data changed the earlier losses and the beginnings of complete answers

**Found by** [the law of late data](../decisions/laws-of-why.md), in 6 of 20,668 complete answers from part of the data.

**How it showed.** The verdict and the causes were the same in each.

| Seed | The early answer | What was late |
|---|---|---|
| 75600064 | Listed a filter of an unused port as an earlier outage | The counts that show it to be unused |
| 75600257 | Listed one earlier outage as two | A switch that it had been on, and that the packets no longer passed |
| 75700373 | The same, on the way back | The line whose removal ended both |
| 76000098, 76000244 | Had no beginning for a silent loss | Counts from before the window |
| 75800282 | Was complete, where the final one names a silent loss beside the fault | Counts, for which an open fault does not wait |

**Cause.** Only the latest loss said what it lacked. The list of the others, and the look back for a beginning, returned a value and dropped their lacks.

**Fix.** Both now return them, and an answer waits for those that are on their way. `Outages.lacksToList` says what could divide, date or excuse some outages, for the way there and the way back alike.
**The last seed is still open.** The law was first widened to excuse it. A second reader found that eased, since `complete` can then be taken back, so the law is as it was and the seed is expected to fail.

Of 500 unused seeds from 83510000, 5,156 early answers were complete, and none differed under the widened law. Of 300 more, 3 of 3,060 did, all by [W8353](W8353-transient-before-a-shortened-window.md).

**Not taken.** Waiting for every count that was read. That would also hold up an open fault that has nothing else to list.

**Cost.** An answer that lists another loss is incomplete while a switch, a line or a count of that loss is over 3 s late.

**Test.** `LawsTest.norDoesItToTheEarlierLossesOrTheBeginningsOfTheseSeeds`.
