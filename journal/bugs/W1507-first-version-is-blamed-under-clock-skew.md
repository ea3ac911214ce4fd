# W1507: with 20 ms of skew and citations by key, an app's first version was a cause and the trigger

**Found by** a model testing with random histories (`random_histories.py 7108 1 skew+bykey`).

**How it showed.** Version 1.1 withdrew a route, which cited the deploy and the rule by key. The app's clock was 20 ms ahead. The answer was complete, and named 1.0 beside 1.1, and 1.0 as the trigger.

**Cause.** The citation was known to be ambiguous, and the doubt was lost in two places. `RivalEdits` dropped a rival that was itself named. And it looked only at the proof, which need not hold the record that began the loss.

**Fix.** The records that began a spell's outages and leaks are looked at too. If one leads to a named change, and by another reading to any other, the answer is incomplete and not confirmed.
A rule's new text is such a reading where the trigger is older than the skew, since a deployed rule fires on old tuples. Each rival is listed once.

**Test.** `SkewedClocksTest.whatADeploySetsOffIsNotPutDownToAnOlderChangeBecauseTheAppsClockIsAhead`.

**Numbers,** with [W1508](W1508-link-coming-back-under-clock-skew-is-an-outage.md), for seeds 7100 to 7199 and 573 questions in each variant:

| Variant | Right, incomplete, wrong before | After |
|---|---|---|
| `skew+bykey` | 519, 30, 24 | 502, 68, 3 |
| `bykey`, and `late+bykey` | 566, 4, 3 | The same |

The 3 are seed 7125, which the oracle also rejects with citations by id and true clocks. It was not traced.
The oracle judges no trigger, and takes a needless cause in a large set. Each of the 17 that it had called right named version 1.0, or had a trigger from the first state.

**Cost.** Those answers are incomplete, and still list what the clocks point to.

**Wrong guess.** That raising the doubt for a named rival was enough. It mended 15 of the 21, with W1508's fix, and not the script.

**Not taken.** Reading the citation as 1.1. A version that misbehaves just before the next deploy leaves the same records.
