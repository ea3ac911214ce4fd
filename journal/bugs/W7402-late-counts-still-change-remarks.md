# W7402: late data still changes a few complete answers (open)

**Found by** [the law of late data](../decisions/laws-of-why.md), in 6 of 20,668 complete answers from part of the data.

**How it shows.** The first field that differs is never the verdict. The law stops at that field, so later ones were not compared.

| Seed | The early answer |
|---|---|
| 75600064, 75600257 | Lists other `earlier` outages |
| 75700373 | Lists other earlier losses of replies |
| 76000098, 76000244 | Has no beginning for a loss, or for that of the replies |
| 75800282 | Is complete, where the one from all the data is not |

**Cause.** Not traced. Probably each step still chooses for itself which late counts it waits for, and an open fault waits for none.

**A fix left to try.** Wait for every count that was read and is late, unless the answer has one open fault and nothing else.

**Test.** `LawsTest.norDoesItToTheEarlierLossesOfTheseSeeds` is expected to fail.
